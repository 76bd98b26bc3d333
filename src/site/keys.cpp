#include "site/keys.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sodium.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "config/config.hpp"
#include "core/base/errors.hpp"
#include "core/base/hash.hpp"
#include "core/schedule/array_config.hpp"
#include "os/pack.hpp"
#include "os/system.hpp"
#include "site/idle_hosts.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

// A key file consists of a title line, a checksum and the packed value.
struct KeyFileKind {
  std::string_view title;
  std::string_view remedy;
};
constexpr KeyFileKind site_key_file{"Tidal site key 1\n",
                                    "restore it from the copy that you keep of the site's folder"};
constexpr KeyFileKind keyring_file{
    "Tidal keyring 1\n",
    "copy this machine's from the site's folder, where `tidal keys write` "
    "makes it"};

void write_file(const fs::path& file, const KeyFileKind& kind, const auto& value) {
  std::vector<std::byte> body;
  os::pack(value, body);
  std::vector<std::byte> bytes;
  os::pack(hash_bytes(body), bytes);
  bytes.insert(bytes.end(), body.begin(), body.end());
  std::string text{kind.title};
  text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  write_private_file(file, text);
}

template <typename T>
T read_file(const fs::path& file, const KeyFileKind& kind) {
  std::ifstream stream{file, std::ios::binary};
  if (!stream || fs::is_directory(file)) os::fail_to("read " + file.string(), kind.remedy);
  const std::string text{std::istreambuf_iterator{stream}, {}};
  if (text.starts_with(kind.title)) {
    Decoder decoder{std::as_bytes(std::span{text}.subspan(kind.title.size()))};
    Hash checksum{};
    T value;
    const bool is_intact = decoder.get(checksum) && checksum == hash_bytes(decoder.rest());
    if (is_intact && os::unpack(decoder, value) && decoder.rest().empty()) return value;
  }
  throw InputError(
      fmt::format("{} is damaged, or is another kind of file; {}", file.string(), kind.remedy));
}

bool accepts(const LinkKeys& receiver, const LinkKeys& sender) {
  return sender.key == receiver.key || sender.key == receiver.alternate_key;
}

// See idle_hosts.hpp.
LinkKey probe_key(HostId host, std::uint16_t gateway, const SiteKey& site_key) {
  LinkKey key;
  crypto_kdf_derive_from_key(key.data(), key.size(), std::uint64_t{host} << 16U | gateway,
                             "tidaprob", site_key.data());
  return key;
}

constexpr int authority_days = 20 * 365;
constexpr int gateway_days = 825;  // the longest that all browsers accept

struct OpenSslDeleter {
  void operator()(BIO* text) const { BIO_free(text); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename T>
using Owned = std::unique_ptr<T, OpenSslDeleter>;

struct KeyAndCertificate {
  Owned<EVP_PKEY> key;
  Owned<X509> certificate;
};

using Extensions = std::vector<std::pair<int, std::string>>;

// Generates a key and its certificate, which is self-signed if `issuer` is null.
KeyAndCertificate certify(const std::string& title, int days, Extensions extensions,
                          const KeyAndCertificate* issuer) {
  KeyAndCertificate made{Owned<EVP_PKEY>{EVP_EC_gen("P-256")}, Owned<X509>{X509_new()}};
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), os::random_bits());
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);  // for clocks that lag
  X509_time_adj_ex(X509_getm_notAfter(certificate), days - 1, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(title.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509_set_pubkey(certificate, made.key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION> added{X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str())};
    if (!added) throw InputError(fmt::format("a certificate cannot say \"{}\"", value));
    X509_add_ext(certificate, added.get(), -1);
  }
  ensure(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0, "OpenSSL cannot sign");
  return made;
}

// The key or the certificate may be null. A file without a key is readable by everyone.
void write_pem(const fs::path& file, const EVP_PKEY* key, const X509* certificate) {
  const Owned<BIO> text{BIO_new(BIO_s_mem())};
  if (key != nullptr) {
    PEM_write_bio_PrivateKey(text.get(), key, nullptr, nullptr, 0, nullptr, nullptr);
  }
  if (certificate != nullptr) PEM_write_bio_X509(text.get(), certificate);
  BUF_MEM* written = nullptr;
  BIO_ctrl(text.get(), BIO_C_GET_BUF_MEM_PTR, 0, &written);
  write_private_file(file, {written->data, written->length});
  if (key == nullptr) {
    fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  }
}

template <typename T>
Owned<T> read_pem(const fs::path& file, T* (*read)(BIO*, T**, pem_password_cb*, void*)) {
  const Owned<BIO> text{BIO_new_file(file.c_str(), "r")};
  Owned<T> value{text ? read(text.get(), nullptr, nullptr, nullptr) : nullptr};
  if (value) return value;
  throw InputError(fmt::format("cannot read {}; restore it, or remove authority.* to begin anew",
                               file.string()));
}

KeyAndCertificate authority_of(const fs::path& site) {
  const fs::path key_file = site / "authority.key";
  const fs::path certificate_file = site / authority_file_name;
  if (fs::exists(key_file) || fs::exists(certificate_file)) {
    return {read_pem(key_file, PEM_read_bio_PrivateKey),
            read_pem(certificate_file, PEM_read_bio_X509)};
  }
  KeyAndCertificate authority =
      certify("Tidal site " + random_secret().substr(0, 8), authority_days,
              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
               {NID_key_usage, "critical,keyCertSign"}},
              nullptr);
  write_pem(key_file, authority.key.get(), nullptr);
  write_pem(certificate_file, nullptr, authority.certificate.get());
  return authority;
}

}  // namespace

SiteKeys SiteKeys::generate() { return {random_secret_bytes()}; }

SiteKeys SiteKeys::read(const fs::path& file) { return read_file<SiteKeys>(file, site_key_file); }

SiteKeys SiteKeys::read_or_generate(const fs::path& file) {
  if (std::error_code absent; !fs::exists(file, absent)) generate().write(file);
  return read(file);
}

void SiteKeys::write(const fs::path& file) const { write_file(file, site_key_file, *this); }

void SiteKeys::rotate() {
  switch (rotation) {
    case Rotation::none: *this = {key, Rotation::accepting_next, random_secret_bytes()}; break;
    case Rotation::accepting_next: *this = {alternate_key, Rotation::accepting_last, key}; break;
    case Rotation::accepting_last: *this = {key}; break;
  }
}

Keyring SiteKeys::keyring_for(std::span<const Instance> instances, const Schedule& schedule) const {
  const auto spare = rotation == Rotation::none ? std::nullopt : std::optional{alternate_key};
  return keyring_of(instances, schedule, key, spare);
}

Keyring SiteKeys::keyring_for(const Share& share, const Schedule& schedule) const {
  Keyring keyring = keyring_for(share.instances(schedule), schedule);
  const auto gateways = static_cast<std::uint16_t>(schedule.config.gateways.size());
  for (const HostId host : schedule.config.hosts_that_are(HostRole::active)) {
    for (std::uint16_t gateway = 0; gateway < gateways; ++gateway) {
      LinkKeys link{{NodeId::gateway(gateway)}, probed_end_of(host), probe_key(host, gateway, key)};
      if (rotation != Rotation::none) link.alternate_key = probe_key(host, gateway, alternate_key);
      if (std::ranges::count(share.gateways, gateway) > 0) keyring.links.push_back(link);
      std::swap(link.self, link.peer);
      if (std::ranges::count(share.hosts, host) > 0) keyring.links.push_back(link);
    }
  }
  std::ranges::sort(keyring.links, {}, [](const LinkKeys& it) {
    return std::pair{it.self, it.peer};
  });
  return keyring;
}

void write_keyring(const fs::path& file, const Keyring& keyring) {
  write_file(file, keyring_file, keyring);
}

Keyring read_keyring(const fs::path& file, const Share& share, const Schedule& schedule) {
  auto keyring = read_file<Keyring>(file, keyring_file);
  for (const Instance node : share.instances(schedule)) {
    for (const Instance partner : partners_of(node, schedule)) {
      if (keyring.find(node, partner) != nullptr) continue;
      throw InputError(fmt::format("{} was made for another machine or another config; {}",
                                   file.string(), keyring_file.remedy));
    }
  }
  return keyring;
}

fs::path machine_folder(const fs::path& site, std::string_view address) {
  return site / "machines" / address;
}

void write_keyrings(const fs::path& site, const Schedule& schedule, const SiteKeys& keys) {
  for (const std::string& address : machine_addresses(schedule.config)) {
    std::error_code reported_below;
    fs::create_directories(machine_folder(site, address), reported_below);
    write_keyring(machine_folder(site, address) / SiteFiles{}.keyring,
                  keys.keyring_for(Share::at(schedule.config, address), schedule));
  }
}

std::string turbine_config_json(TurbineId turbine, const Schedule& schedule, const SiteKeys& keys) {
  if (turbine >= schedule.config.turbines) {
    throw InputError(fmt::format("there is no turbine {}: the config has {}, and they count from 0",
                                 turbine, schedule.config.turbines));
  }
  if (!schedule.config.in_service(turbine)) {
    throw InputError(fmt::format("turbine {} has been retired", turbine));
  }
  if (schedule.units[turbine].group.size > 1) {
    throw InputError(fmt::format(
        "turbine {} shares its controllers with others, and a device that speaks the wire itself "
        "needs a site with turbines_per_controller = 1",
        turbine));
  }
  const Instance self{NodeId::turbine(turbine)};
  const NodeConfig node_config =
      node_config_of(self, schedule, keys.keyring_for({&self, 1}, schedule));
  const auto hex = [](const LinkKey& key) { return fmt::format("{:02x}", fmt::join(key, "")); };
  const Timing& timing = node_config.timetable.timing;
  nlohmann::ordered_json json{
      {"turbine", turbine},
      {"address", to_string(node_config.address)},
      {"schedule", fmt::format("{:016x}", static_cast<std::uint64_t>(node_config.schedule))},
      {"type", fmt::format("{:08x}", static_cast<std::uint32_t>(node_config.type))},
      {"cycle_ns", timing.cycle.count()},
      {"phase_ns", node_config.timetable.phase.count()},
      {"slot_ns", timing.slot.count()},
      {"clock_bound_ns", timing.clock_bound.count()},
      {"drift_ppm", timing.drift_ppm},
      {"horizon_cycles", timing.horizon_cycles},
      {"ride_through_ns", timing.ride_through.count()},
      {"restarts", timing.restart.has_value()}};
  const auto add_second_address = [&](nlohmann::ordered_json& node, Address first) {
    if (const auto second = schedule.on_network(first, 1)) {
      node["second_address"] = to_string(*second);
    }
  };
  add_second_address(json, node_config.address);
  for (const Peer& peer : node_config.peers) {
    auto& replica = json["replicas"].emplace_back();
    replica = {{"seat", peer.id.index},
               {"host", peer.host},
               {"holds_at_first", peer.initially_assigned},
               {"on_spare", peer.is_on_spare},
               {"address", to_string(peer.address)},
               {"key", hex(peer.key)}};
    if (peer.alternate_key) replica["spare_key"] = hex(*peer.alternate_key);
    add_second_address(replica, peer.address);
  }
  return json.dump(2);
}

bool is_within_one_step(const Keyring& now, const Keyring& next) {
  return std::ranges::all_of(next.links, [&](const LinkKeys& link) {
    const LinkKeys* held = now.find(link.self, link.peer);
    return held == nullptr || (accepts(*held, link) && accepts(link, *held));
  });
}

std::optional<Keyring> step_between(const Keyring& now, const Keyring& next) {
  if (is_within_one_step(now, next)) return std::nullopt;
  Keyring between = now;
  for (LinkKeys& link : between.links) {
    const LinkKeys* wanted = next.find(link.self, link.peer);
    if (wanted == nullptr) continue;
    if (accepts(link, *wanted)) {
      link.alternate_key = std::exchange(link.key, wanted->key);
    } else if (accepts(*wanted, link)) {
      link.alternate_key = wanted->key;
    }
  }
  return is_within_one_step(between, next) ? std::optional{between} : std::nullopt;
}

void issue_certificate(const fs::path& site, const std::vector<std::string>& names,
                       const fs::path& machine) {
  std::vector<std::string> typed;
  typed.reserve(names.size());
  for (const std::string& name : names) typed.push_back((parse_ip(name) ? "IP:" : "DNS:") + name);

  const KeyAndCertificate authority = authority_of(site);
  const KeyAndCertificate gateway =
      certify("Tidal gateway", gateway_days,
              {{NID_basic_constraints, "critical,CA:FALSE"},
               {NID_key_usage, "critical,digitalSignature"},
               {NID_ext_key_usage, "serverAuth"},
               {NID_subject_alt_name, fmt::format("{}", fmt::join(typed, ","))}},
              &authority);
  write_pem(machine / "gateway.pem", gateway.key.get(), gateway.certificate.get());
  write_pem(machine / authority_file_name, nullptr, authority.certificate.get());
}

std::chrono::days validity_left(const fs::path& file) {
  const Owned<BIO> text{BIO_new_file(file.c_str(), "r")};
  const Owned<X509> certificate{text ? PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr)
                                     : nullptr};
  if (!certificate) {
    throw InputError(file.string() + " holds no certificate; copy it from the site's folder");
  }
  // A certificate is valid for nothing without its key.
  BIO_reset(text.get());
  std::string no_passphrase;
  const Owned<EVP_PKEY> key{
      PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, no_passphrase.data())};
  if (!key || X509_check_private_key(certificate.get(), key.get()) != 1) {
    throw InputError(file.string() +
                     " holds no key that fits its certificate; put the right one there");
  }
  int days = 0;
  ASN1_TIME_diff(&days, nullptr, nullptr, X509_get0_notAfter(certificate.get()));
  return std::chrono::days{days};
}

}  // namespace tidal

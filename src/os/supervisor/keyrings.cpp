#include "os/supervisor/keyrings.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <nlohmann/json.hpp>
#include <set>

#include "config/config.hpp"
#include "core/base/hash.hpp"
#include "core/schedule/array_config.hpp"
#include "os/brief.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal::os {
namespace {

namespace fs = std::filesystem;

// A file is one line that says what it is, a checksum, and the value.
struct Kind {
  std::string_view title;
  std::string_view remedy;
};
constexpr Kind site_key_file{"Tidal site key 1\n",
                             "restore it from the copy that you keep of the site's folder"};
constexpr Kind keyring_file{"Tidal keyring 1\n",
                            "copy this machine's from the site's folder, where `tidal keys write` "
                            "makes it"};

void write_file(const fs::path& file, const Kind& kind, const auto& value) {
  std::vector<std::byte> body;
  pack(value, body);
  std::vector<std::byte> bytes;
  pack(hash_bytes(body), bytes);
  bytes.insert(bytes.end(), body.begin(), body.end());
  std::string text{kind.title};
  text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  write_private_file(file, text);
}

template <typename T>
T read_file(const fs::path& file, const Kind& kind) {
  std::ifstream stream{file, std::ios::binary};
  if (!stream || fs::is_directory(file)) fail_to("read " + file.string(), kind.remedy);
  const std::string text{std::istreambuf_iterator{stream}, {}};
  if (text.starts_with(kind.title)) {
    Decoder decoder{std::as_bytes(std::span{text}.subspan(kind.title.size()))};
    Hash checksum{};
    T value;
    const bool sound = decoder.get(checksum) && checksum == hash_bytes(decoder.rest());
    if (sound && unpack(decoder, value) && decoder.rest().empty()) return value;
  }
  throw InputError(
      fmt::format("{} is damaged, or is another kind of file; {}", file.string(), kind.remedy));
}

bool accepts(const LinkKeys& receiver, const LinkKeys& sender) {
  return sender.key == receiver.key || sender.key == receiver.alternate_key;
}

}  // namespace

SiteKeys SiteKeys::drawn() { return {random_secret_bytes()}; }

SiteKeys SiteKeys::read(const fs::path& file) { return read_file<SiteKeys>(file, site_key_file); }

SiteKeys SiteKeys::read_or_draw(const fs::path& file) {
  if (std::error_code absent; !fs::exists(file, absent)) drawn().write(file);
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
  return keyring_for(share.instances(schedule), schedule);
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

std::vector<std::string> machine_addresses(const ArrayConfig& config) {
  std::set<std::string> addresses;
  for (const HostConfig& host : config.hosts) addresses.insert(host.ports.address);
  for (const PlantConfig& plant : config.plants) addresses.insert(plant.ports.address);
  for (const GatewayConfig& gateway : config.gateways) addresses.insert(gateway.ports.address);
  return {addresses.begin(), addresses.end()};
}

fs::path machine_folder(const fs::path& site, std::string_view address) {
  return site / "machines" / address;
}

void write_keyrings(const fs::path& site, const Schedule& schedule, const SiteKeys& keys) {
  for (const std::string& address : machine_addresses(schedule.config)) {
    std::error_code told_below;
    fs::create_directories(machine_folder(site, address), told_below);
    write_keyring(machine_folder(site, address) / SiteFiles{}.keyring,
                  keys.keyring_for(Share::at(schedule.config, address), schedule));
  }
}

std::string turbine_charter_json(TurbineId turbine, const Schedule& schedule,
                                 const SiteKeys& keys) {
  if (turbine >= schedule.config.turbines) {
    throw InputError(fmt::format("there is no turbine {}: the config has {}, and they count from 0",
                                 turbine, schedule.config.turbines));
  }
  if (!schedule.config.in_service(turbine))
    throw InputError(fmt::format("turbine {} has been retired", turbine));
  const Instance self{NodeId::turbine(turbine)};
  const NodeConfig node_config =
      node_config_of(self, schedule, keys.keyring_for({&self, 1}, schedule));
  const auto hex = [](const LinkKey& key) { return fmt::format("{:02x}", fmt::join(key, "")); };
  const Timing& timing = node_config.timetable.timing;
  nlohmann::ordered_json json{
      {"turbine", turbine},
      {"address", to_string(node_config.address)},
      {"schedule", fmt::format("{:016x}", static_cast<std::uint64_t>(node_config.schedule))},
      {"cycle_ns", timing.cycle.count()},
      {"phase_ns", node_config.timetable.phase.count()},
      {"slot_ns", timing.slot.count()},
      {"clock_bound_ns", timing.clock_bound.count()},
      {"drift_ppm", timing.drift_ppm},
      {"horizon_cycles", timing.horizon_cycles},
      {"ride_through_ns", timing.ride_through.count()}};
  for (const Peer& peer : node_config.peers) {
    auto& replica = json["replicas"].emplace_back();
    replica = {{"seat", peer.id.index},
               {"host", peer.host},
               {"holds_at_first", peer.initially_assigned},
               {"on_spare", peer.is_on_spare},
               {"address", to_string(peer.address)},
               {"key", hex(peer.key)}};
    if (peer.alternate_key) replica["spare_key"] = hex(*peer.alternate_key);
  }
  return json.dump(2);
}

bool is_within_one_step(const Keyring& now, const Keyring& next) {
  return std::ranges::all_of(next.links, [&](const LinkKeys& link) {
    const LinkKeys* held = now.find(link.self, link.peer);
    return held == nullptr || (accepts(*held, link) && accepts(link, *held));
  });
}

}  // namespace tidal::os

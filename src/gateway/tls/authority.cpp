#include "gateway/tls/authority.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "core/base/errors.hpp"
#include "core/schedule/array_config.hpp"
#include "os/entropy.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal::gateway {
namespace {

namespace fs = std::filesystem;

constexpr int authority_days = 20 * 365;
constexpr int gateway_days = 825;  // the most that every browser takes

struct Freer {
  void operator()(BIO* text) const { BIO_free(text); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename T>
using Owned = std::unique_ptr<T, Freer>;

struct KeyAndCertificate {
  Owned<EVP_PKEY> key;
  Owned<X509> certificate;
};

using Extensions = std::vector<std::pair<int, std::string>>;

// With no issuer it signs itself.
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

// Either may be null.
void write_pem(const fs::path& file, const EVP_PKEY* key, const X509* certificate) {
  const Owned<BIO> text{BIO_new(BIO_s_mem())};
  if (key != nullptr) {
    PEM_write_bio_PrivateKey(text.get(), key, nullptr, nullptr, 0, nullptr, nullptr);
  }
  if (certificate != nullptr) PEM_write_bio_X509(text.get(), certificate);
  BUF_MEM* written = nullptr;
  BIO_ctrl(text.get(), BIO_C_GET_BUF_MEM_PTR, 0, &written);
  os::write_private_file(file, {written->data, written->length});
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
      certify("Tidal site " + os::random_secret().substr(0, 8), authority_days,
              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
               {NID_key_usage, "critical,keyCertSign"}},
              nullptr);
  write_pem(key_file, authority.key.get(), nullptr);
  write_pem(certificate_file, nullptr, authority.certificate.get());
  return authority;
}

}  // namespace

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
  int days = 0;
  ASN1_TIME_diff(&days, nullptr, nullptr, X509_get0_notAfter(certificate.get()));
  return std::chrono::days{days};
}

}  // namespace tidal::gateway

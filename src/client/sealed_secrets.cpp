#include "client/sealed_secrets.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <nlohmann/json.hpp>

#include "gateway/shift/webhook.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using Octets = std::vector<unsigned char>;

constexpr const char* sealed_field = "sealed_secret";  // the nonce, and then the box
constexpr std::size_t nonce_bytes = crypto_secretbox_NONCEBYTES;

// Not the token's plain digest, which the ids of the site token's own tokens derive from.
Octets key_from(std::string_view site_token) {
  ensure(::sodium_init() >= 0, "there is no source of random numbers");
  const std::string text = fmt::format("backup {}", site_token);
  const Octets input(text.begin(), text.end());
  Octets key(crypto_secretbox_KEYBYTES);
  ::crypto_generichash(key.data(), key.size(), input.data(), input.size(), nullptr, 0);
  return key;
}

Octets sealed(const std::string& secret, const Octets& key) {
  const Octets plain(secret.begin(), secret.end());
  Octets box(nonce_bytes + crypto_secretbox_MACBYTES + plain.size());
  ::randombytes_buf(box.data(), nonce_bytes);
  ::crypto_secretbox_easy(&box[nonce_bytes], plain.data(), plain.size(), box.data(), key.data());
  return box;
}

std::optional<std::string> opened(const Octets& box, const Octets& key) {
  if (box.size() <= nonce_bytes + crypto_secretbox_MACBYTES) return std::nullopt;
  Octets plain(box.size() - nonce_bytes - crypto_secretbox_MACBYTES);
  if (::crypto_secretbox_open_easy(plain.data(), &box[nonce_bytes], box.size() - nonce_bytes,
                                   box.data(), key.data()) != 0) {
    return std::nullopt;
  }
  return std::string(plain.begin(), plain.end());
}

}  // namespace

void seal_secrets(LogSegment& segment, std::string_view site_token) {
  for (LedgerRow& row : segment.rows) {
    if (row.kind != webhook_settings_kind) continue;
    Json body = Json::parse(row.body);
    const std::string secret = std::exchange(body.at("secret"), "");
    if (secret.empty()) continue;
    body[sealed_field] = sealed(secret, key_from(site_token));
    row.body = body.dump();
  }
}

std::vector<std::string> open_secrets(LogSegment& segment, std::string_view site_token) {
  std::vector<std::string> unsigned_revisions;
  for (LedgerRow& row : segment.rows) {
    if (row.kind != webhook_settings_kind) continue;
    Json body = Json::parse(row.body);
    if (!body.contains(sealed_field)) continue;
    if (const auto secret = opened(body[sealed_field].get<Octets>(), key_from(site_token))) {
      body["secret"] = *secret;
      body.erase(sealed_field);
      row.body = body.dump();
    } else {
      unsigned_revisions.push_back(webhook_revision_of({row.tick, segment.log}));
    }
  }
  return unsigned_revisions;
}

}  // namespace tidal::gateway

// BLAKE2b, for text that an attacker may choose or must not learn. core/base/hash.hpp is faster,
// but stands up only to accidents.
#pragma once

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <string_view>

namespace tidal::gateway {

template <std::size_t Size>
std::array<unsigned char, Size> digest(std::string_view text) {
  static_assert(Size >= crypto_generichash_BYTES_MIN && Size <= crypto_generichash_BYTES_MAX);
  std::array<unsigned char, Size> bytes{};
  ::crypto_generichash(bytes.data(), Size, reinterpret_cast<const unsigned char*>(text.data()),
                       text.size(), nullptr, 0);
  return bytes;
}

// In hexadecimal digits. Secrets are 256 random bits, so a fast hash is enough for them. And as
// only hashes are compared, the time that takes tells nothing.
inline std::string digest_of(std::string_view text) {
  return fmt::format("{:02x}", fmt::join(digest<32>(text), ""));
}

}  // namespace tidal::gateway

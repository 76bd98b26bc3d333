// A fast hash that detects accidents. It does not resist a forger; wire/keys.hpp does that.
#pragma once

#include "base/codec.hpp"
#include "base/ids.hpp"

namespace tidal {

Hash hash_bytes(Bytes bytes);

template <typename T>
[[gnu::flatten]] Hash hash_of(const T& value) {
  return hash_bytes(Encoded<T>{value}.bytes());
}

}  // namespace tidal

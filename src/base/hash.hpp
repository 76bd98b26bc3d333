// A fast hash against accidents. Against people, see wire/keys.hpp.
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

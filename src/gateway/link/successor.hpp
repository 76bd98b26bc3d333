// The ids of the requests that follow from one. Every gateway works out the same.
#pragma once

#include <array>

#include "core/base/hash.hpp"
#include "core/wire/ground_state.hpp"

namespace tidal::gateway {

enum class Successor : std::uint8_t { reissue, values, question };

inline RequestId id_after(RequestId id, Successor successor) {
  const std::array parts{static_cast<std::uint64_t>(id), static_cast<std::uint64_t>(successor)};
  return RequestId{static_cast<std::uint64_t>(hash_of(parts)) | 1U};
}

}  // namespace tidal::gateway

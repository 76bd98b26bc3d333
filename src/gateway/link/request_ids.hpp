// Makes the ids of requests that have no label. Whoever could predict an id could use it first. So
// each is made with a secret, for which any link's key will do: the text is shorter than any frame.
#pragma once

#include <array>
#include <bit>

#include "core/base/codec.hpp"
#include "core/wire/keys.hpp"

namespace tidal::gateway {

class RequestIds {
 public:
  RequestIds(const LinkKey& key, Incarnation gateway)
      : key_(key), count_{static_cast<std::uint64_t>(gateway), 0} {}

  RequestId next() {
    ++count_[1];
    const Tag tag = authenticate(key_, Encoded{count_}.bytes());
    return RequestId{std::bit_cast<std::array<std::uint64_t, 2>>(tag)[0] | 1U};
  }

 private:
  LinkKey key_;
  std::array<std::uint64_t, 2> count_;  // the incarnation, and how many it has made
};

}  // namespace tidal::gateway

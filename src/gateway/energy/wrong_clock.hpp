// Finds a time that a wall clock dated wrongly before it was corrected.
//
// The cycles tell how much time really passed. A clock that goes wrong gains on them at one moment,
// and loses as much when it is corrected, so the dates before and after agree with each other and
// not with those between. Any number of the gateway's restarts may lie between the two.
#pragma once

#include "gateway/energy/gaps.hpp"

namespace tidal::gateway {

struct MisdatedCover {
  Cover cover;
  UtcTime::duration correction{};
};

// The first such time, if any. `covers` are as for `gaps_between`.
std::vector<MisdatedCover> find_misdated(std::span<const Cover> covers);

}  // namespace tidal::gateway

// What a link tells a sender that can choose how much to post.
#pragma once

#include <cstdint>

namespace tidal {

enum class LinkRoom : std::uint8_t {
  unlimited,  // a group of one, whose rows all leave, in their order
  budgeted,   // it sends rows by their urgency, and drops those for which it has no room
  congested,  // likewise, and its network has lately carried less than its budget
};

}  // namespace tidal

// The kernel stamps a datagram by the wall clock, which a time daemon may set at any moment. This
// converts a stamp to true time. Any doubt makes the result later, and never earlier: a late date
// only looks like a slow network, but an early one could pass a late command off as timely.
#pragma once

#include <algorithm>

#include "core/base/time.hpp"

namespace tidal::os {

// The wall clock minus true time. Two clocks cannot be read at one instant, so it is a range.
struct WallLead {
  Duration least{};
  Duration most{};
  TrueTime read_at;

  [[nodiscard]] Duration width() const { return most - least; }
};

// For a stamp from between two readings. The clock may have been set before it or after, so either
// lead may be the right one. The smaller gives the later date, and holds unless that is yet to
// come.
inline TrueTime true_time_of(Duration stamp, const WallLead& before, const WallLead& after) {
  const auto [smaller, larger] = std::ranges::minmax(before, after, {}, &WallLead::least);
  const TrueTime now = after.read_at;
  if (TrueTime{stamp - smaller.most} <= now) return std::min(TrueTime{stamp - smaller.least}, now);
  const TrueTime other{stamp - larger.least};
  return other < before.read_at ? now : std::min(other, now);
}

}  // namespace tidal::os

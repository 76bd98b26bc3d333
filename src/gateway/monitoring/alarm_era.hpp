// After a total loss the cycles begin again, so a backup's alarms cannot be read in the order of
// cycles among those that were raised since. A restore puts them in an earlier *era*.
//
// The era's number stands in the high bits of a point's `stop`, which no cycle reaches. So every
// build takes points of two eras for different points, and never joins their events.
#pragma once

#include "gateway/monitoring/alarm_table.hpp"

namespace tidal::gateway {

inline constexpr unsigned era_shift = 48;

// Zero is the present era. The earlier ones count up from the oldest.
constexpr std::uint64_t era_of(const AlarmPoint& point) { return point.stop.value >> era_shift; }

constexpr Cycle without_era(Cycle stop) { return {stop.value % (std::uint64_t{1} << era_shift)}; }

// For a point of the present era.
constexpr AlarmPoint in_era(std::uint64_t era, AlarmPoint point) {
  point.stop.value |= era << era_shift;
  return point;
}

}  // namespace tidal::gateway

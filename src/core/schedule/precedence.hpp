// Which controllers go first on a host that is short of CPU. Every host serves the lowest groups,
// so those keep all their replicas, where a fair queue would make every group late.
#pragma once

#include <algorithm>

#include "core/schedule/schedule.hpp"

namespace tidal {

// Each is a real-time priority. In an array with more groups, neighbouring groups share a level.
inline constexpr int precedence_levels = 32;

// For the controllers of this unit's group. Level 0 goes first.
inline int precedence_of(const Schedule& schedule, TurbineId unit) {
  const int groups = schedule.units.back().group_number + 1;
  return schedule.units[unit].group_number * precedence_levels /
         std::max(groups, precedence_levels);
}

}  // namespace tidal

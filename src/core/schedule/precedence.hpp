// Which controllers go first on a host that is short of CPU. Every host serves the lowest groups,
// so those keep all their replicas, where a fair queue would make every group late.
//
// While a host keeps up, its controllers are equals, and run in the order in which they wake. That
// is also the order of their deadlines. Under fixed priorities the last group would wait for all
// the others, and miss cycles on a core that still has a tenth to spare.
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

// Whether precedence is in force on a host. All its controllers share this, and its times are those
// of the machine. One that writes nonsense here can do no more than switch precedence on or off.
// Real processes keep the time in an atomic.
template <typename StoredTime = LocalTime>
class HostPressure {
 public:
  // Call whenever a controller that has joined gets a core for a wake that was `due`.
  void note_start(LocalTime due, LocalTime now, const Timing& timing) {
    if (now - due > timing.cycle * 7 / 10) short_at_ = now;
  }

  [[nodiscard]] bool is_short(LocalTime now) const {
    return static_cast<LocalTime>(short_at_) > now - 1s;
  }

 private:
  StoredTime short_at_{LocalTime::min()};
};

}  // namespace tidal

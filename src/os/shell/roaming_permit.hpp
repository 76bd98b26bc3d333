// Limits how many of a supervisor's controllers roam at once. Roaming doubles a small controller's
// CPU time. It helps while a few cores are slow, but if a stall has made everyone late, it would
// keep them all late. See journal/direct-sockets.md.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "core/group/controller_pace.hpp"

namespace tidal::os {

// Until when each permit is taken, in memory that the controllers share. One that dies or writes
// nonsense there keeps no permit for long.
using RoamingPermits = std::array<std::atomic<LocalTime>, 256>;

class RoamingPermit {
 public:
  // There are enough for all the controllers of one core, or for about a seventh of all.
  RoamingPermit(RoamingPermits& all, std::size_t cores)
      : permits_(std::span{all}.first(std::clamp<std::size_t>(8 * cores, 64, all.size()))) {}

  // For a controller that the supervisor has moved, which stays away without a permit.
  void note_rescue(LocalTime now) { until_ = now + ControllerPace::late_for; }

  // Whether the controller may roam now. It takes a permit if need be.
  bool holds(LocalTime now) {
    if (now < until_) return true;
    for (std::atomic<LocalTime>& permit : permits_) {
      LocalTime taken_until = permit.load(std::memory_order_relaxed);
      if (taken_until > now && taken_until <= now + 2 * term) continue;
      if (!permit.compare_exchange_strong(taken_until, now + term)) continue;
      until_ = now + term;
      return true;
    }
    return false;
  }

 private:
  static constexpr Duration term = 250ms;

  std::span<std::atomic<LocalTime>> permits_;
  LocalTime until_ = LocalTime::min();
};

}  // namespace tidal::os

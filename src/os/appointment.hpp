// When a replica is next due to wake, kept where its supervisor can see that it is late.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <csignal>

#include "core/base/time.hpp"

namespace tidal::os {

// All zeros until the replica first sleeps.
struct Appointment {
  std::atomic<pid_t> thread = 0;
  std::atomic<TrueTime> due;
  std::atomic<TrueTime> arrived;  // when it first ended a wake on its present core

  // When a move that was made between these times had surely taken effect. The mover may have
  // stalled since, or may have waited all along for a replica that was stuck on its old core.
  // Only the replica can tell which.
  [[nodiscard]] TrueTime moved_by(TrueTime before, TrueTime after) const {
    const TrueTime seen = arrived;
    return before < seen && seen < after ? seen : after;
  }
};

// Ends a replica's sleep, or has its LawGuard look at a law that is running.
inline constexpr int rousing_signal = SIGURG;

}  // namespace tidal::os

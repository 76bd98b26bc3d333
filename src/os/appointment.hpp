// When a replica is next due to wake, kept where its supervisor can see that it is late.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <csignal>

#include "base/time.hpp"

namespace tidal::os {

// All zeros until the replica first sleeps.
struct Appointment {
  std::atomic<pid_t> thread = 0;
  std::atomic<TrueTime> due;
};

// Ends a replica's sleep, and does nothing else.
inline constexpr int rousing_signal = SIGURG;

}  // namespace tidal::os

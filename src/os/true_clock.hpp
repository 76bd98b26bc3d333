// The machine's monotonic clock. Every process on the machine reads the same one.
#pragma once

#include <ctime>

#include "core/base/time.hpp"

namespace tidal::os {

TrueTime true_now();

// Returns early if a signal is handled.
void sleep_until(TrueTime time);

// The same, but on to the next multiple of `tick`, so that the sleepers on a core share one timer
// interrupt. This is the timer slack that the kernel denies to real-time threads. A time that has
// passed sets no timer at all.
void sleep_until_tick(TrueTime time, Duration tick);

constexpr timespec to_timespec(Duration span) {
  return {.tv_sec = span / 1s, .tv_nsec = (span % 1s).count()};
}

constexpr Duration to_duration(timespec span) { return span.tv_sec * 1s + span.tv_nsec * 1ns; }

}  // namespace tidal::os

#include "os/true_clock.hpp"

namespace tidal::os {

TrueTime true_now() {
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC, &now);
  return TrueTime{to_duration(now)};
}

void sleep_until(TrueTime time) {
  const timespec until = to_timespec(time.time_since_epoch());
  ::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

void sleep_until_tick(TrueTime time, Duration tick) {
  if (time <= true_now()) return;
  const TrueTime latest = time + tick - 1ns;
  sleep_until(latest - latest.time_since_epoch() % tick);
}

}  // namespace tidal::os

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
  sleep_until(rounded_up(time, tick));
}

}  // namespace tidal::os

// Array time as a function of local time: a line whose slope can be changed without a jump.
#pragma once

#include <algorithm>

#include "core/base/time.hpp"

namespace tidal {

class SteeredClock {
 public:
  SteeredClock(LocalTime now, ArrayTime time, Duration slew_span)
      : unsteered_zero_(time - now.time_since_epoch()), from_(now), slew_span_(slew_span) {}

  [[nodiscard]] ArrayTime at(LocalTime now) const {
    return unsteered_zero_ + now.time_since_epoch() + steered_by(now);
  }

  // All that it has gained on its oscillator, apart from steps.
  [[nodiscard]] Duration steered_by(LocalTime now) const {
    const Duration elapsed = now - from_;
    const Duration slewed =
        slew_ * std::clamp(elapsed, 0ns, slew_span_).count() / slew_span_.count();
    return steered_ + gain_over(elapsed, rate_ppm_) + slewed;
  }

  // Never early, so that a node that sleeps until then finds the moment come.
  [[nodiscard]] LocalTime when(ArrayTime time) const {
    LocalTime guess = from_;
    for (int round = 0; round < 3 || at(guess) < time; ++round) guess += time - at(guess);
    return guess;
  }

  // From now on runs `rate_ppm` fast, and gains `slew` besides. The slew ends after its span, so a
  // node that is paused just after steering does not run on in that direction.
  void steer(LocalTime now, double rate_ppm, Duration slew) {
    steered_ = steered_by(now);
    from_ = now;
    rate_ppm_ = rate_ppm;
    slew_ = slew;
  }

  void step(Duration by) { unsteered_zero_ += by; }

 private:
  ArrayTime unsteered_zero_;  // when the oscillator read zero, by steps alone
  LocalTime from_;            // the last steering
  Duration steered_{};        // until then
  Duration slew_span_;
  double rate_ppm_ = 0;
  Duration slew_{};
};

}  // namespace tidal

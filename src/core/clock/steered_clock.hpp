// The adjustable clock that synchronization acts on. A node never sets its oscillator. Instead,
// array time is a piecewise linear function of local time, with three kinds of adjustment:
//
//   rate   the clock runs fast or slow by some parts per million, until it is next steered
//   slew   the clock gains or loses a fixed amount, spread over one cycle (amortization)
//   step   the clock jumps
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

  // The total that rates and slews have added to the oscillator. Steps are not included.
  [[nodiscard]] Duration steered_by(LocalTime now) const {
    const Duration elapsed = now - from_;
    const Duration slewed =
        slew_ * std::clamp(elapsed, 0ns, slew_span_).count() / slew_span_.count();
    return steered_ + gain_over(elapsed, rate_ppm_) + slewed;
  }

  // The inverse of `at`, found by iteration. It errs late, so a node that sleeps until the result
  // never wakes before `time`.
  [[nodiscard]] LocalTime when(ArrayTime time) const {
    LocalTime guess = from_;
    for (int round = 0; round < 3 || at(guess) < time; ++round) guess += time - at(guess);
    return guess;
  }

  // From now on the clock runs `rate_ppm` fast, and also gains `slew`. The slew ends after its
  // span, so a node that is paused just after steering does not keep slewing.
  void steer(LocalTime now, double rate_ppm, Duration slew) {
    steered_ = steered_by(now);
    from_ = now;
    rate_ppm_ = rate_ppm;
    slew_ = slew;
  }

  void step(Duration by) { unsteered_zero_ += by; }

 private:
  ArrayTime unsteered_zero_;  // array time at local time zero, counting only steps
  LocalTime from_;            // the last call of `steer`
  Duration steered_{};        // `steered_by` at that time
  Duration slew_span_;
  double rate_ppm_ = 0;
  Duration slew_{};
};

}  // namespace tidal

// A model of the drive that turns the blades: a second-order lag with a highest rate.
#pragma once

#include <algorithm>
#include <numbers>

#include "core/control/arithmetic.hpp"
#include "core/schedule/ratings.hpp"

namespace tidal {

class PitchDrive {
 public:
  // The step is implicit, so that it is stable at any bandwidth.
  void advance(double step_s, double demand_deg, const Ratings& rated) {
    const double corner_rad_s = 2 * std::numbers::pi * rated.pitch_bandwidth_hz;
    const double pull = squared(corner_rad_s) * step_s;
    const double damping = (2 * Ratings::pitch_damping * corner_rad_s + pull) * step_s;
    rate_deg_s_ = std::clamp((rate_deg_s_ + pull * (demand_deg - pitch_deg_)) / (1 + damping),
                             -rated.pitch_rate_deg_s, rated.pitch_rate_deg_s);
    const double free_deg = pitch_deg_ + rate_deg_s_ * step_s;
    pitch_deg_ = std::clamp(free_deg, 0.0, Ratings::feathered_deg);
    if (pitch_deg_ != free_deg) rate_deg_s_ = 0;
  }

  [[nodiscard]] double pitch_deg() const { return pitch_deg_; }

 private:
  double pitch_deg_ = Ratings::feathered_deg;
  double rate_deg_s_ = 0;
};

}  // namespace tidal

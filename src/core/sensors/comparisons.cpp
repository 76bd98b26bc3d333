#include "core/sensors/comparisons.hpp"

#include <algorithm>
#include <cmath>

#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

// Of the rated speed. It allows for the twisting of a drive train, and for a little error of scale.
constexpr double speed_tolerance = 0.04;

// A meter that is smoothed over 3 s has all but forgotten a value after this long.
constexpr Duration power_memory = 15s;
constexpr double highest_power_gain = 1.125;
constexpr double lowest_power_gain = 0.8;
// These two are shares of the rated power. Under a light load the turbine's own consumption may be
// most of the reading, so a low power proves nothing there.
constexpr double power_tolerance = 0.02;
constexpr double light_load = 0.15;

// A second-order drive trails its demand by 0.225 s divided by its bandwidth in hertz. This allows
// for twice that, and for half a second in which a drive does not begin to move.
Duration longest_drive_lag(const Ratings& ratings) {
  return 500ms + 1ms * rounded(450 / ratings.pitch_bandwidth_hz);
}

}  // namespace

SpeedComparison::SpeedComparison(const SignalSet& signals) {
  const InputSignal& first = signals.inputs.at(standard_input::rotor_speed);
  const InputSignal& second = signals.second_speed;
  const auto step_rad_s = [](const InputSignal& speed) {
    return speed.to_counts(speed.step) / 1e6;
  };
  tolerance_rad_s_ = speed_tolerance * signals.ratings.speed_rad_s() +
                     (step_rad_s(first) + step_rad_s(second)) / 2;
  patience_ = std::max({least_patience, 3 * first.lag(), 3 * second.lag()});
}

bool SpeedComparison::are_apart(double first_rad_s, double second_rad_s) const {
  return std::fabs(first_rad_s - second_rad_s) > tolerance_rad_s_;
}

PitchComparison::PitchComparison(const SignalSet& signals)
    : slow_rate_deg_s_(signals.ratings.pitch_rate_deg_s / 2),
      lag_(longest_drive_lag(signals.ratings) +
           2 * signals.inputs.at(standard_input::pitch).update) {}

bool PitchComparison::is_astray(double reading_deg, double demand_deg, bool is_following,
                                Duration elapsed) {
  // Blades that are ahead of the slow drive have that much further to go when the demand turns.
  if ((reading_deg - slow_drive_deg_) * (demand_deg - reading_deg) > 0) {
    slow_drive_deg_ = reading_deg;
  }
  slow_drive_deg_ = is_following
                        ? approach(slow_drive_deg_, demand_deg, slow_rate_deg_s_ * in_s(elapsed))
                        : reading_deg;
  possible_deg_.add(slow_drive_deg_, elapsed, lag_);
  possible_deg_.add(demand_deg, 0ns, lag_);
  return reading_deg < possible_deg_.least() - tolerance_deg ||
         reading_deg > possible_deg_.most() + tolerance_deg;
}

bool PowerComparison::is_off(double power_w, double speed_rad_s, double torque_nm, double demand_nm,
                             Duration elapsed) {
  const double w_per_nm = ratings_.watts_per_torque_and_speed() * speed_rad_s;
  expected_w_.add(w_per_nm * torque_nm, elapsed, power_memory);
  expected_w_.add(w_per_nm * demand_nm, 0ns, power_memory);
  const double tolerance_w = power_tolerance * ratings_.power_w;
  const double least_w = expected_w_.least();
  return power_w > highest_power_gain * expected_w_.most() + tolerance_w ||
         (least_w > light_load * ratings_.power_w &&
          power_w < lowest_power_gain * least_w - tolerance_w);
}

}  // namespace tidal

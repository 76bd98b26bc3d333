// The loop that holds the rotor's speed by the pitch of its blades.
//
// It is a PI loop in velocity form: it gives a rate of pitch, so nothing winds up at a limit. It
// moves on from its own last demand, and only the speed moves that. So a pitch sensor with a wrong
// zero or a wild value, or a drive with a dead band, cannot turn the blades the wrong way.
//
// A pitch drive lags, and a gust can take the rotor to its trip in a second. Gains high enough for
// the gust would swing the blades for ever, and gains low enough for steady flow would lose the
// rotor. So a slow drive gets small gains while the speed is near its target and steady, and full
// ones once it is heading well above that. The demand also leads by as much as the drive will lag.
// journal/pitch-loop.md has the trials behind the constants.
#pragma once

#include <algorithm>

#include "core/control/arithmetic.hpp"
#include "core/schedule/ratings.hpp"

namespace tidal {

// At fine pitch, and with a drive that has no lag.
struct PitchGains {
  double proportional;
  double integral_per_s;
  double halving_deg;  // each further degree sheds more load, so the gains fall as the pitch rises
};

// The share of the gains that this drive can follow in steady flow. It is one if there is no lag.
constexpr double quiet_share(const Ratings& rated) {
  constexpr double half_at_lag_s = 0.04;
  return 1 / (1 + rated.pitch_lag_s() / half_at_lag_s);
}

// A law keeps this in its memory.
struct PitchLoop {
  double aim_deg;      // where the blades are to be, which is also the loop's integrator
  double lead_deg;     // by which the demand is ahead of that
  double speed_rad_s;  // smoothed

  [[nodiscard]] bool is_valid() const {
    return is_between(aim_deg, 0, Ratings::feathered_deg) &&
           is_between(lead_deg, -Ratings::feathered_deg, Ratings::feathered_deg) &&
           is_between(speed_rad_s, 0, 1e4);
  }

  [[nodiscard]] double demand_deg() const {
    return std::clamp(aim_deg + lead_deg, 0.0, Ratings::feathered_deg);
  }

  void continue_from(double pitch_deg) {
    aim_deg = pitch_deg;
    lead_deg = 0;
  }

  // Takes in a reading of the speed, and returns the rate of pitch that it calls for.
  double wanted_deg_s(double reading_rad_s, double target_rad_s, double step_s,
                      const PitchGains& gains, const Ratings& rated) {
    const double rise_rad_s2 = (reading_rad_s - speed_rad_s) / (speed_smoothing_s + step_s);
    speed_rad_s += rise_rad_s2 * step_s;
    const double foreseen_rad_s =
        reading_rad_s - target_rad_s + rise_rad_s2 * gains.proportional / gains.integral_per_s;
    const double band_rad_s = quiet_band * rated.speed_rad_s();
    const double above_rad_s = std::max(foreseen_rad_s - band_rad_s, 0.0);
    const double below_rad_s = std::max(-foreseen_rad_s - band_rad_s, 0.0);
    // A slow rotor is in no danger, and to hurry it would make the loop swing. But one that is far
    // too slow is starting, and should not take long.
    const double quiet = quiet_share(rated);
    const double hurry =
        std::min(least_hurry * quiet + below_rad_s / rated.speed_rad_s(), 1 - quiet);
    const double error_rad_s =
        quiet * foreseen_rad_s + (1 - quiet) * above_rad_s - hurry * below_rad_s;
    return gains.integral_per_s * error_rad_s / (1 + aim_deg / gains.halving_deg) /
           (1 + rated.pitch_lag_s() / halving_lag_s);
  }

  // Turns the blades at this rate, or as fast as their drive can.
  void move(double rate_deg_s, double step_s, const Ratings& rated) {
    rate_deg_s = std::clamp(rate_deg_s, -rated.pitch_rate_deg_s, rated.pitch_rate_deg_s);
    aim_deg = std::clamp(aim_deg + rate_deg_s * step_s, 0.0, Ratings::feathered_deg);
    const double wanted_deg = lead_in_lags * rated.pitch_lag_s() * rate_deg_s;
    lead_deg += (wanted_deg - lead_deg) * step_s / (lead_smoothing_s + step_s);
  }

 private:
  static constexpr double quiet_band = 0.025;   // of rated speed
  static constexpr double least_hurry = 0.6;    // of the quiet share
  static constexpr double halving_lag_s = 0.7;  // with which the full gains are halved
  static constexpr double lead_in_lags = 1.15;
  static constexpr double speed_smoothing_s = 0.045;
  static constexpr double lead_smoothing_s = 0.04;
};

}  // namespace tidal

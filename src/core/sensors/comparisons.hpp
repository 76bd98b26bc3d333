// Each class here compares two things that are measured apart, and says whether they differ just
// now. None has a model of the water, learns anything, or changes a demand. None can tell which of
// the two is wrong either, so a stop names both. journal/two-speeds.md has the trials.
#pragma once

#include "core/sensors/recent_range.hpp"
#include "core/sensors/signal_set.hpp"

namespace tidal {

class SpeedComparison {
 public:
  explicit SpeedComparison(const SignalSet& signals);

  [[nodiscard]] bool are_apart(double first_rad_s, double second_rad_s) const;
  // Two sound sensors may be apart for this long, because one lags the other.
  [[nodiscard]] Duration patience() const { return patience_; }

 private:
  double tolerance_rad_s_;
  Duration patience_;
};

// The pitch's reading, against where the blades may be: anywhere between the demand and a drive
// that has half the rated speed and lags besides.
class PitchComparison {
 public:
  static constexpr double tolerance_deg = 5;
  static constexpr Duration patience = 1s;

  explicit PitchComparison(const SignalSet& signals);

  // Unless the blades have been following the demand since the last call, they may be anywhere.
  bool is_astray(double reading_deg, double demand_deg, bool is_following, Duration elapsed);

 private:
  double slow_rate_deg_s_;
  Duration lag_;
  double slow_drive_deg_ = Ratings::feathered_deg;
  RecentRange possible_deg_;
};

// The power, against torque times speed over as long as a meter may smooth it.
class PowerComparison {
 public:
  static constexpr Duration patience = 2s;

  explicit PowerComparison(const Ratings& ratings) : ratings_(ratings) {}

  // The demand counts as a torque too, because the torque's reading may be slow.
  bool is_off(double power_w, double speed_rad_s, double torque_nm, double demand_nm,
              Duration elapsed);

 private:
  Ratings ratings_;
  RecentRange expected_w_;
};

}  // namespace tidal

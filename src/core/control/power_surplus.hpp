// How much more power a turbine gives than its ratings say for the torque that it is asked for. A
// law learns this from the turbine's meter, so that a ceiling holds as that meter reads it.
//
// It only ever lowers the torque. A meter that reads low may be wrong, so it never earns more.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/control/arithmetic.hpp"
#include "core/control/law.hpp"

namespace tidal {

// A law keeps this in its memory.
struct PowerSurplus {
  std::uint16_t parts = 0;

  // Takes the last command and ceiling of a law that is generating. A meter lags, so nothing is
  // learned while the law sheds. The estimate moves at a fixed rate, and so settles at the median.
  void observe(const LawInput& input, double torque_nm, double ceiling_w, double step_s) {
    const Ratings& rated = input.ratings;
    const double speed_rad_s = input.sensors.rotor_speed_urad_s / 1e6;
    const bool is_shedding = ceiling_w > std::min(input.setpoints.power_limit_w,
                                                  input.export_cap_w.value_or(rated.power_w));
    if (is_shedding || speed_rad_s < Ratings::braking_speed_rad_s ||
        !is_between(torque_nm, least_load * rated.torque_nm, rated.peak_torque_nm())) {
      return;
    }
    const double expected_w = rated.watts_per_torque_and_speed() * rounded(torque_nm) * speed_rad_s;
    const double seen = std::clamp(input.sensors.power_w / expected_w - 1 - ignored, 0.0, most);
    parts =
        static_cast<std::uint16_t>(rounded(approach(surplus(), seen, rate_per_s * step_s) * whole));
  }

  [[nodiscard]] double torque_nm(double power_w, double speed_rad_s, const Ratings& rated) const {
    return power_w / (rated.watts_per_torque_and_speed() * speed_rad_s * (1 + surplus()));
  }

  [[nodiscard]] double power_w(double torque_nm, double speed_rad_s, const Ratings& rated) const {
    return rated.watts_per_torque_and_speed() * torque_nm * speed_rad_s * (1 + surplus());
  }

 private:
  static constexpr double whole = 200'000;
  static constexpr double most = 0.3;
  static constexpr double ignored = 0.002;  // which the export limit's shares leave room for
  static constexpr double rate_per_s = 0.02;
  static constexpr double least_load = 0.005;

  [[nodiscard]] double surplus() const { return std::min(parts / whole, most); }
};

}  // namespace tidal

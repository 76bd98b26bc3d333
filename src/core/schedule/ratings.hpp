// The data sheet of one type of turbine, from the site's config. The defaults are those of the US
// Department of Energy's Reference Model 1. Speeds are the rotor's, torques are the generator's,
// and pitch is in degrees.
#pragma once

#include <cstdint>
#include <numbers>

namespace tidal {

struct Ratings {
  // An operator may limit power to between zero and rated, and speed to between lowest and rated.
  std::int32_t power_w = 500'000;
  std::int32_t speed_urad_s = 1'204'000;
  std::int32_t lowest_speed_urad_s = 400'000;
  double torque_nm = 8'300;
  double pitch_rate_deg_s = 10;
  double gear_ratio = 53;
  double radius_m = 10;
  double inertia_kg_m2 = 484'025;
  // The pitch drive follows its demand as a second-order lag with this corner frequency. The
  // reference model has no lag, so the default is the highest. A real turbine's map must state it.
  double pitch_bandwidth_hz = 10;
  // The power at the turbine's meter, as a share of the power at the generator's shaft.
  double efficiency = 0.944;
  double density_kg_m3 = 1'025;  // of the water or the air
  double cut_in_m_s = 0.5;       // the mean flows between which the turbine runs
  double cut_out_m_s = 3.0;
  double best_power_coefficient = 0.447;
  double best_tip_speed_ratio = 7;
  double gearbox_efficiency = 0.92;

  // The same for every turbine.
  static constexpr double feathered_deg = 90;
  static constexpr double braking_speed_rad_s = 0.1;  // the brake may be applied only below this
  static constexpr double pitch_damping = 0.707;

  [[nodiscard]] constexpr double speed_rad_s() const { return speed_urad_s / 1e6; }
  [[nodiscard]] constexpr double overspeed_rad_s() const { return 1.2 * speed_rad_s(); }

  // Where the turbine's own overspeed switch trips. This is above the law's limit,
  // `overspeed_rad_s`, so that a working law trips first.
  [[nodiscard]] constexpr double trip_speed_rad_s() const { return 1.25 * speed_rad_s(); }

  // By how long the blades trail a demand that moves steadily.
  [[nodiscard]] constexpr double pitch_lag_s() const {
    return pitch_damping / (std::numbers::pi * pitch_bandwidth_hz);
  }

  // The generator can hold this for the few seconds that the pitch drive needs to catch up.
  [[nodiscard]] constexpr double peak_torque_nm() const { return 1.3 * torque_nm; }

  // Electrical power is this times generator torque times rotor speed.
  [[nodiscard]] constexpr double watts_per_torque_and_speed() const {
    return gear_ratio * efficiency;
  }

  // The generator's torque times this is the load on the rotor.
  [[nodiscard]] constexpr double load_factor() const { return gear_ratio / gearbox_efficiency; }

  // The flow's torque on the rotor at the best tip-speed ratio, divided by the square of the flow.
  [[nodiscard]] constexpr double best_torque_per_flow_squared() const {
    return 0.5 * density_kg_m3 * std::numbers::pi * radius_m * radius_m * radius_m *
           best_power_coefficient / best_tip_speed_ratio;
  }

  // The flow at which this rotor speed gives the best tip-speed ratio.
  [[nodiscard]] constexpr double matching_flow_m_s(double rotor_rad_s) const {
    return rotor_rad_s * (radius_m / best_tip_speed_ratio);
  }

  friend bool operator==(const Ratings&, const Ratings&) = default;
};

inline constexpr Ratings reference_model;

// The shipped laws' parameters and the simulated sea are given for the reference model. For another
// turbine, their flows are multiplied by this.
constexpr double flow_scale(const Ratings& ratings) {
  return ratings.cut_out_m_s / reference_model.cut_out_m_s;
}

// And their ramps of power by this, so that the quickest sheds any turbine's load in 20 s.
constexpr double ramp_scale(const Ratings& ratings) {
  constexpr double shed_in_time_w = 3e6;
  return ratings.power_w > shed_in_time_w ? ratings.power_w / shed_in_time_w : 1;
}

}  // namespace tidal

// The data sheet of the array's turbines, from the site's config. The defaults are those of
// Reference Model 1. Speeds are the rotor's, torques the generator's, and pitch is in degrees.
#pragma once

#include <cstdint>
#include <numbers>

namespace tidal {

struct Ratings {
  // An operator may limit power from zero and speed from the lowest, both up to rated.
  std::int32_t power_w = 500'000;
  std::int32_t speed_urad_s = 1'204'000;
  std::int32_t lowest_speed_urad_s = 400'000;
  double torque_nm = 8'300;
  double pitch_rate_deg_s = 10;
  double gear_ratio = 53;
  double radius_m = 10;
  double inertia_kg_m2 = 484'025;

  // The same for every turbine.
  static constexpr double feathered_deg = 90;
  static constexpr double cut_out_m_s = 3.0;
  static constexpr double braking_speed_rad_s = 0.1;  // the brake is not for a faster rotor
  static constexpr double water_kg_m3 = 1'025;
  static constexpr double best_power_coefficient = 0.447;
  static constexpr double best_tip_speed_ratio = 7;
  static constexpr double gearbox_efficiency = 0.92;
  static constexpr double generator_efficiency = 0.944;

  [[nodiscard]] constexpr double speed_rad_s() const { return speed_urad_s / 1e6; }
  [[nodiscard]] constexpr double overspeed_rad_s() const { return 1.2 * speed_rad_s(); }

  // The turbine's own overspeed switch. It lies above the law's limit, so a working law trips
  // first.
  [[nodiscard]] constexpr double trip_speed_rad_s() const { return 1.25 * speed_rad_s(); }

  // For the seconds that pitch needs.
  [[nodiscard]] constexpr double peak_torque_nm() const { return 1.3 * torque_nm; }

  // Electrical power is this times generator torque times rotor speed.
  [[nodiscard]] constexpr double watts_per_torque_and_speed() const {
    return gear_ratio * generator_efficiency;
  }

  // Multiplies the generator's torque into the load that the rotor feels.
  [[nodiscard]] constexpr double load_factor() const { return gear_ratio / gearbox_efficiency; }

  // The water's torque on the rotor at its best, over the square of the flow.
  [[nodiscard]] constexpr double best_torque_per_flow_squared() const {
    return 0.5 * water_kg_m3 * std::numbers::pi * radius_m * radius_m * radius_m *
           best_power_coefficient / best_tip_speed_ratio;
  }

  // The flow for which a rotor speed is the best one.
  [[nodiscard]] constexpr double matching_flow_m_s(double rotor_rad_s) const {
    return rotor_rad_s * (radius_m / best_tip_speed_ratio);
  }

  friend bool operator==(const Ratings&, const Ratings&) = default;
};

inline constexpr Ratings reference_model;

}  // namespace tidal

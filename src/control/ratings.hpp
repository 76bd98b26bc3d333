// The data sheet of Reference Model 1, the turbine that the shipped law and the simulated plant are
// made for. In SI units, but pitch in degrees; speeds are the rotor's, torques the generator's.
#pragma once

#include <numbers>

#include "control/signals.hpp"

namespace tidal::ratings {

inline constexpr double power_w = rated_power_w;
inline constexpr double speed_rad_s = rated_speed_urad_s / 1e6;
inline constexpr double overspeed_rad_s = 1.2 * speed_rad_s;
inline constexpr double torque_nm = 8'300;
inline constexpr double cut_in_m_s = 0.5;
inline constexpr double cut_out_m_s = 3.0;

inline constexpr double feathered_deg = 90;
inline constexpr double pitch_rate_deg_s = 10;

inline constexpr double radius_m = 10;
inline constexpr double inertia_kg_m2 = 484'025;
inline constexpr double water_kg_m3 = 1'025;
inline constexpr double best_power_coefficient = 0.447;
inline constexpr double best_tip_speed_ratio = 7;
inline constexpr double gear_ratio = 53;
inline constexpr double gearbox_efficiency = 0.92;
inline constexpr double generator_efficiency = 0.944;

// Not on the data sheet, but chosen here.
// The turbine's own overspeed switch. It lies above the law's limit, so a working law trips first.
inline constexpr double trip_speed_rad_s = 1.25 * speed_rad_s;
inline constexpr double peak_torque_nm = 1.3 * torque_nm;  // for the seconds that pitch needs
inline constexpr double braking_speed_rad_s = 0.1;         // the brake is not for a faster rotor

// Electrical power is this times generator torque times rotor speed.
inline constexpr double watts_per_torque_and_speed = gear_ratio * generator_efficiency;

// Multiplies the generator's torque into the load that the rotor feels.
inline constexpr double load_factor = gear_ratio / gearbox_efficiency;

// The water's torque on the rotor at its best, over the square of the flow.
inline constexpr double best_torque_per_flow_squared =
    0.5 * water_kg_m3 * std::numbers::pi * radius_m * radius_m * radius_m * best_power_coefficient /
    best_tip_speed_ratio;

// The flow for which a rotor speed is the best one.
constexpr double matching_flow_m_s(double rotor_rad_s) {
  return rotor_rad_s * (radius_m / best_tip_speed_ratio);
}

}  // namespace tidal::ratings

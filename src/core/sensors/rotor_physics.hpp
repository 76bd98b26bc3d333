// What the water and the generator do to a rotor. The simulated rotor follows this curve exactly,
// and a real one only roughly.
#pragma once

#include <algorithm>

#include "core/control/arithmetic.hpp"
#include "core/schedule/ratings.hpp"

namespace tidal {

// The water's torque on the blades, which is negative when they churn it.
//
// This is a curve fit, not a blade element model: the flow drives the blades, and their own motion
// holds them back. At fine pitch the power coefficient peaks where the data sheet says, 9 degrees
// give rated power at 2.5 m/s, and feathered blades are not driven at all. Stall is not modelled.
inline double water_torque_nm(const Ratings& ratings, double flow_m_s, double speed_rad_s,
                              double pitch_deg) {
  const double drive = 1.5 * (1 - pitch_deg / Ratings::feathered_deg);
  const double drag = 0.5 + 0.06 * pitch_deg + 0.003 * squared(pitch_deg);
  return ratings.best_torque_per_flow_squared() *
         (drive * squared(flow_m_s) - drag * squared(ratings.matching_flow_m_s(speed_rad_s)));
}

// The least torque while no law controls the speed. It rises from zero, at a speed that no normal
// stop reaches, to the generator's peak at the law's overspeed limit.
inline double overspeed_torque_nm(const Ratings& ratings, double speed_rad_s) {
  const double from_rad_s = 1.1 * ratings.speed_rad_s();
  const double share = (speed_rad_s - from_rad_s) / (ratings.overspeed_rad_s() - from_rad_s);
  return std::clamp(share, 0.0, 1.0) * ratings.peak_torque_nm();
}

}  // namespace tidal

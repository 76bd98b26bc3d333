// The names and the ranges of the ratings, wherever they are read or written.
#pragma once

#include "core/schedule/ratings.hpp"

namespace tidal {

// Calls `visit(key, field, min, max)` for each key of a [ratings] table, in a config or a scenario.
void for_each_rating(auto& ratings, auto visit) {
  visit("power_w", ratings.power_w, 10'000, 30'000'000);
  visit("speed_urad_s", ratings.speed_urad_s, 500'000, 5'000'000);
  visit("lowest_speed_urad_s", ratings.lowest_speed_urad_s, 300'000, 5'000'000);
  visit("torque_nm", ratings.torque_nm, 10.0, 1e8);
  visit("pitch_rate_deg_s", ratings.pitch_rate_deg_s, 1.0, 90.0);
  visit("gear_ratio", ratings.gear_ratio, 1.0, 500.0);
  visit("radius_m", ratings.radius_m, 1.0, 200.0);
  visit("inertia_kg_m2", ratings.inertia_kg_m2, 100.0, 1e10);
  visit("pitch_bandwidth_hz", ratings.pitch_bandwidth_hz, 0.5, 10.0);
  visit("efficiency", ratings.efficiency, 0.5, 1.0);
  visit("gearbox_efficiency", ratings.gearbox_efficiency, 0.5, 1.0);
  visit("density_kg_m3", ratings.density_kg_m3, 0.5, 1'500.0);
  visit("cut_in_m_s", ratings.cut_in_m_s, 0.1, 10.0);
  visit("cut_out_m_s", ratings.cut_out_m_s, 1.0, 40.0);
  visit("best_power_coefficient", ratings.best_power_coefficient, 0.1, 0.6);
  visit("best_tip_speed_ratio", ratings.best_tip_speed_ratio, 1.0, 15.0);
}

}  // namespace tidal

#include "turbine/rotor.hpp"

#include "core/control/arithmetic.hpp"

namespace tidal {

// A fit, not a blade model: the flow drives the blades and their own motion holds them back. At
// fine pitch the power coefficient peaks where the data sheet says, 9 degrees give rated power in
// 2.5 m/s, and feathered blades are not driven at all. It has no stall.
double water_torque_nm(const Ratings& ratings, double flow_m_s, double speed_rad_s,
                       double pitch_deg) {
  const double drive = 1.5 * (1 - pitch_deg / Ratings::feathered_deg);
  const double drag = 0.5 + 0.06 * pitch_deg + 0.003 * squared(pitch_deg);
  return ratings.best_torque_per_flow_squared() *
         (drive * squared(flow_m_s) - drag * squared(ratings.matching_flow_m_s(speed_rad_s)));
}

void Rotor::obey(const Demand& demand) {
  demand_ = {std::clamp(demand.pitch_deg, 0.0, Ratings::feathered_deg),
             std::clamp(demand.torque_nm, 0.0, ratings_.peak_torque_nm()), demand.brake};
}

void Rotor::advance(double step_s, double flow_m_s) {
  pitch_deg_ = approach(pitch_deg_, demand_.pitch_deg, ratings_.pitch_rate_deg_s * step_s);
  const double brake_torque_nm = 2 * ratings_.torque_nm * ratings_.load_factor();
  const double net_nm = water_torque_nm(ratings_, flow_m_s, speed_rad_s_, pitch_deg_) -
                        demand_.torque_nm * ratings_.load_factor() -
                        (demand_.brake ? brake_torque_nm : 0);
  // Generator and brake can stop the rotor, but not turn it backwards.
  speed_rad_s_ = std::max(speed_rad_s_ + net_nm / ratings_.inertia_kg_m2 * step_s, 0.0);
}

}  // namespace tidal

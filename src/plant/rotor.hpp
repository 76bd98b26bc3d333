// A one-mass model of a turbine: blades, a rigid drive train, generator and brake.
#pragma once

#include "core/actuator/actuator.hpp"
#include "core/base/time.hpp"
#include "core/control/arithmetic.hpp"
#include "core/sensors/rotor_physics.hpp"
#include "plant/pitch_drive.hpp"

namespace tidal {

class Rotor {
 public:
  explicit Rotor(const Ratings& ratings) : ratings_(ratings) {}

  // Demands beyond the turbine's range are clamped.
  void obey(const Demand& demand) {
    demand_ = {std::clamp(demand.pitch_deg, 0.0, Ratings::feathered_deg),
               std::clamp(demand.torque_nm, 0.0, ratings_.peak_torque_nm()), demand.brake};
  }

  // One Euler step, of at most `longest_step`.
  void advance(double step_s, double flow_m_s) {
    drive_.advance(step_s, demand_.pitch_deg, ratings_);
    const double brake_torque_nm = 2 * ratings_.torque_nm * ratings_.load_factor();
    const double net_nm = water_torque_nm(ratings_, flow_m_s, speed_rad_s_, pitch_deg()) -
                          demand_.torque_nm * ratings_.load_factor() -
                          (demand_.brake ? brake_torque_nm : 0);
    // Generator and brake can stop the rotor, but not turn it backwards.
    speed_rad_s_ = std::max(speed_rad_s_ + net_nm / ratings_.inertia_kg_m2 * step_s, 0.0);
  }

  static constexpr Duration longest_step = 10ms;

  [[nodiscard]] const Ratings& ratings() const { return ratings_; }
  [[nodiscard]] double speed_rad_s() const { return speed_rad_s_; }
  [[nodiscard]] double pitch_deg() const { return drive_.pitch_deg(); }
  [[nodiscard]] double torque_nm() const { return demand_.torque_nm; }
  [[nodiscard]] double power_w() const {
    return ratings_.watts_per_torque_and_speed() * torque_nm() * speed_rad_s_;
  }

 private:
  Ratings ratings_;
  Demand demand_;
  double speed_rad_s_ = 0;
  PitchDrive drive_;
};

}  // namespace tidal

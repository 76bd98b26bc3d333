// The physics of one turbine: blades, a rigid drive train, generator and brake.
#pragma once

#include "core/base/time.hpp"
#include "core/schedule/ratings.hpp"

namespace tidal {

// What the pitch drive, the generator and the brake are told to do. Parked, unless told otherwise.
struct Demand {
  double pitch_deg = Ratings::feathered_deg;
  double torque_nm = 0;
  bool brake = true;
};

// The water's torque on the blades; negative when they churn it.
double water_torque_nm(const Ratings& ratings, double flow_m_s, double speed_rad_s,
                       double pitch_deg);

class Rotor {
 public:
  explicit Rotor(const Ratings& ratings) : ratings_(ratings) {}

  // Demands beyond the machine's range are cut to it.
  void obey(const Demand& demand);

  // Lets at most `longest_step` pass.
  void advance(double step_s, double flow_m_s);
  static constexpr Duration longest_step = 10ms;

  [[nodiscard]] const Ratings& ratings() const { return ratings_; }
  [[nodiscard]] double speed_rad_s() const { return speed_rad_s_; }
  [[nodiscard]] double pitch_deg() const { return pitch_deg_; }
  [[nodiscard]] double torque_nm() const { return demand_.torque_nm; }
  [[nodiscard]] double power_w() const {
    return ratings_.watts_per_torque_and_speed() * torque_nm() * speed_rad_s_;
  }

 private:
  Ratings ratings_;
  Demand demand_;
  double speed_rad_s_ = 0;
  double pitch_deg_ = Ratings::feathered_deg;
};

}  // namespace tidal

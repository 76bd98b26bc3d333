// Decides when a real turbine's device must stop the rotor by itself, and when it gets the
// actuator's demands again.
//
// The actuator's safe stop keeps the last torque, and brakes once the rotor is slow. It cannot do
// that just after a start, when it does not know the last torque, or with a broken speed sensor,
// which could make it brake at full speed. After a long pause its demand is an old command. In all
// three cases the device knows better, so it is left alone until the rotor is at rest or the unit
// wants it to run.
//
// A broken wire reads as rest, and may pass for good. So until the blades are feathered, a reading
// of rest sets the brake only if the rotor was seen to slow down, and the generator agrees. And no
// rotor is started on such a reading while its blades are at work.
#pragma once

#include <optional>

#include "core/actuator/actuator.hpp"
#include "core/base/limits.hpp"

namespace tidal {

// A reading is absent unless its quality is good.
struct RotorReadings {
  std::optional<double> speed_rad_s;
  std::optional<double> pitch_deg;
  bool has_alarm = false;         // of any sensor
  bool generator_turns = false;   // its power is too high for its torque at a low speed
  bool only_writes_fail = false;  // that is the alarm, and the sensors are sound
};

class Handover {
 public:
  // Call this once in each wake.
  void observe(const RotorReadings& readings) {
    // A frozen speed is found by comparing it with the pitch, so without that it passes for good.
    const bool may_be_frozen =
        readings.has_alarm && !readings.pitch_deg && readings.speed_rad_s == speed_rad_s_;
    unmoved_wakes_ = may_be_frozen ? std::min(unmoved_wakes_ + 1, frozen_wakes) : 0;
    if (unmoved_wakes_ == frozen_wakes) is_driving_ = false;

    readings_ = readings;
    const bool was_turning = speed_rad_s_ >= turning_rad_s;
    speed_rad_s_ = readings.speed_rad_s.value_or(speed_rad_s_);
    is_rest_sudden_ = is_slow() && (is_rest_sudden_ || was_turning);
    if (readings.has_alarm && !readings.speed_rad_s) is_driving_ = false;
    if (wakes_to_wait_ > 0) --wakes_to_wait_;
  }

  // By the end of the wait there has been a new command, or the watchdog has begun a stop.
  void on_long_pause() {
    is_driving_ = false;
    wakes_to_wait_ = limits::late_watchdog_cycles + 1;
  }

  [[nodiscard]] bool is_after_pause() const { return wakes_to_wait_ > 0; }

  // Returns whether the device is to get this demand.
  [[nodiscard]] bool passes(const Demand& demand) {
    const bool can_drive = !is_after_pause() && readings_.speed_rad_s && !readings_.has_alarm;
    const bool is_to_run = demand.pitch_deg < Ratings::feathered_deg;
    const bool may_run = !is_slow() || readings_.pitch_deg.value_or(0) >= working_pitch_deg;
    // A device may refuse its safe state and yet take demands, and only one of those can show that.
    const bool can_park =
        can_drive || (!is_after_pause() && readings_.speed_rad_s && readings_.only_writes_fail);
    is_driving_ = is_driving_ || (can_drive && is_to_run && may_run) || (can_park && is_at_rest());

    const bool doubts_rest = !is_at_rest() && (is_rest_sudden_ || readings_.generator_turns);
    if (demand.brake && !is_braking_ && doubts_rest) is_driving_ = false;
    is_braking_ = is_driving_ && demand.brake;
    return is_driving_;
  }

  // The last good reading.
  [[nodiscard]] double speed_rad_s() const { return speed_rad_s_; }

 private:
  static constexpr double nearly_feathered_deg = Ratings::feathered_deg - 5;
  static constexpr int frozen_wakes = 100;

  [[nodiscard]] bool is_slow() const { return speed_rad_s_ < Ratings::braking_speed_rad_s; }

  // A broken wire also reads as no speed, so the blades must agree.
  [[nodiscard]] bool is_at_rest() const {
    return is_slow() && readings_.pitch_deg.value_or(0) >= nearly_feathered_deg;
  }

  RotorReadings readings_;
  double speed_rad_s_ = 0;
  bool is_driving_ = false;
  bool is_braking_ = false;
  bool is_rest_sudden_ = false;
  int wakes_to_wait_ = 0;
  int unmoved_wakes_ = 0;
};

}  // namespace tidal

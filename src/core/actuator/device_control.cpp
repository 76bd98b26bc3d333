#include "core/actuator/device_control.hpp"

#include <algorithm>
#include <utility>

namespace tidal {

void DeviceControl::observe(DeviceValues values) {
  values.paused = std::exchange(paused_, std::nullopt).value_or(0ns);
  instruments_.excuse(test_ ? test_->unplugged() : std::nullopt);
  sensors_ = instruments_.read(values);
  const auto if_good = [&](unsigned input, double value) {
    return sensors_.is_suspect(input) ? std::nullopt : std::optional{value};
  };
  power_w_ = std::max(if_good(standard_input::power, sensors_.power_w).value_or(0), 0.0);
  const Ratings& rated = instruments_.signals().ratings;
  const double torque_nm =
      std::max(if_good(standard_input::torque, sensors_.torque_nm).value_or(rated.torque_nm),
               rated.torque_nm / 10);
  handover_.observe({if_good(standard_input::rotor_speed, sensors_.rotor_speed_urad_s / 1e6),
                     if_good(standard_input::pitch, sensors_.pitch_mdeg / 1e3),
                     instruments_.alarm().has_value(),
                     power_w_ > rated.watts_per_torque_and_speed() * torque_nm * turning_rad_s,
                     instruments_.alarm() == SensorAlarm{SensorRule::unwritable}});
}

void DeviceControl::on_long_pause(Duration length) {
  handover_.on_long_pause();
  paused_ = length;
  instruments_.advance(length, Demand{});  // what changed meanwhile is no jump
}

std::optional<OutputCounts> DeviceControl::advance(Duration cycle, const Demand& demand) {
  paused_ = paused_ ? *paused_ + cycle : 0ns;
  energy_j_ += power_w_ * in_s(cycle);
  if (const auto turning =
          test_ ? test_->advance(instruments_.proof_readings(), cycle) : std::nullopt) {
    // However the test ends, the device then stops the rotor by itself, as it does after a pause.
    handover_.on_long_pause();
    is_running_ = false;
    return instruments_.advance(cycle, *turning);
  }
  // Whatever the law, no brake is released on a bad reading.
  const bool must_wait = !is_running_ && !demand.brake && sensors_.suspect != 0;
  const Demand allowed = must_wait ? Demand{} : demand;
  const bool passes = handover_.passes(allowed);
  is_running_ = passes && !allowed.brake;
  if (passes) return instruments_.advance(cycle, allowed);
  // No sensor is to be blamed for a demand that the device never got, or for this program's pause.
  instruments_.advance(handover_.is_after_pause() ? 0ns : cycle, Demand{});
  return std::nullopt;
}

}  // namespace tidal

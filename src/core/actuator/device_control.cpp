#include "core/actuator/device_control.hpp"

#include <algorithm>
#include <utility>

#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

constexpr Duration slow_speed_update = 100ms;

}  // namespace

void DeviceControl::observe(DeviceValues values) {
  values.paused = std::exchange(paused_, std::nullopt).value_or(0ns);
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
  trim_.observe(if_good(standard_input::pitch, sensors_.pitch_mdeg / 1e3));
  bring_speed_up_to_date();
}

// A rotor answers its load faster than a slow sensor measures again, so a law that acted on the
// last reading would swing it. An estimate trips nothing, and is dropped if the next reading is the
// same.
void DeviceControl::bring_speed_up_to_date() {
  const SignalSet& signals = instruments_.signals();
  const Duration update = signals.inputs[standard_input::rotor_speed].update;
  const std::int32_t reading = sensors_.rotor_speed_urad_s;
  if (std::exchange(speed_reading_urad_s_, reading) != reading) speed_held_for_ = 0ns;
  if (update < slow_speed_update || speed_held_for_ == 0ns || speed_held_for_ > update * 3 / 2 ||
      !is_running_ || sensors_.suspect != 0 || reading / 1e6 < turning_rad_s) {
    return;
  }
  const double most_rad_s = std::max(reading / 1e6, signals.ratings.overspeed_rad_s() - 1e-3);
  sensors_.rotor_speed_urad_s =
      rounded(1e6 * std::clamp(instruments_.carried_rad_s(), turning_rad_s, most_rad_s));
}

void DeviceControl::on_long_pause(Duration length) {
  handover_.on_long_pause();
  paused_ = length;
  instruments_.advance(length, Demand{});  // what changed meanwhile is no jump
}

std::optional<OutputCounts> DeviceControl::advance(Duration cycle, const Demand& demand) {
  paused_ = paused_ ? *paused_ + cycle : 0ns;
  speed_held_for_ += cycle;
  energy_j_ += power_w_ * in_s(cycle);
  // Whatever the law, no brake is released on a bad reading.
  const bool must_wait = !is_running_ && !demand.brake && sensors_.suspect != 0;
  const Demand allowed = instruments_.restrained(must_wait ? Demand{} : demand);
  const bool passes = handover_.passes(allowed);
  is_running_ = passes && !allowed.brake;
  if (passes)
    return trim_.apply(instruments_.advance(cycle, allowed), instruments_.signals(), cycle);
  trim_.skip();
  // No sensor is to be blamed for a demand that the device never got, or for this program's pause.
  instruments_.advance(handover_.is_after_pause() ? 0ns : cycle, Demand{});
  return std::nullopt;
}

}  // namespace tidal

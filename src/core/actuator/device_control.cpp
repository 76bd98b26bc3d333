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

void DeviceControl::set_tested(bool has_passed, TestNumber number) {
  has_passed_ = has_passed;
  instruments_.set_last_test(number);
  judge_record();
}

void DeviceControl::permit_test(const TestPermit& permit) {
  permit_ = permit;
  judge_record();
}

void DeviceControl::judge_record() {
  instruments_.set_tested(has_passed_ && instruments_.last_test() >= permit_.last_test);
}

void DeviceControl::begin_test() {
  test_.emplace(instruments_.signals());
  test_unsaved_for_ = 0ns;
}

std::optional<Demand> DeviceControl::advance_test(Duration cycle) {
  constexpr Duration longest_save = 10s;
  if (!test_) return std::nullopt;
  if (!permit_.may_turn) test_->fail(ProofFailure::withheld);
  if (permit_.is_saved && permit_.last_test == instruments_.last_test()) test_unsaved_for_.reset();
  if (!test_unsaved_for_) return test_->advance(instruments_.proof_readings(), cycle);
  if ((*test_unsaved_for_ += cycle) > longest_save) test_->fail(ProofFailure::unsaved);
  return std::nullopt;
}

std::optional<OutputCounts> DeviceControl::advance(Duration cycle, const Demand& demand) {
  paused_ = paused_ ? *paused_ + cycle : 0ns;
  energy_j_ += power_w_ * in_s(cycle);
  const std::optional<Demand> turning = advance_test(cycle);
  instruments_.set_turned_for_test(turning.has_value());
  if (turning) {
    // However the test ends, the device then stops the rotor by itself, as it does after a pause.
    handover_.on_long_pause();
    is_running_ = false;
    const OutputCounts outputs = instruments_.advance(cycle, *turning);
    // A tripped switch overrides these demands, so no sensor is to be compared with them.
    if (test_->progress().step == ProofStep::await_own_stop) instruments_.advance(0ns, Demand{});
    return outputs;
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

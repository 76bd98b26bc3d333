#include "core/sensors/sensor_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/errors.hpp"
#include "core/control/arithmetic.hpp"
#include "core/sensors/loop_contract.hpp"

namespace tidal {
namespace {

// By then even a rotor that its device stops alone has slowed down, and every sensor shows it.
constexpr Duration parking_time = 3s;

bool is_good(const Measurement& measurement) {
  return measurement.quality == MeasurementQuality::good;
}

bool shows_rest(const InputMeasurements& all) {
  const Measurement& speed = all[standard_input::rotor_speed];
  return is_good(speed) && speed.counts < Ratings::braking_speed_rad_s * 1e6;
}

bool shows_idle_blades(const InputMeasurements& all) {
  const Measurement& pitch = all[standard_input::pitch];
  return is_good(pitch) && pitch.counts >= working_pitch_deg * 1e3;
}

// A driver's channels lie side by side, but an alarm has fixed numbers for the last two.
std::uint8_t channel_at(std::size_t index, const SignalSet& signals) {
  const std::size_t second = signals.second_speed_index();
  return static_cast<std::uint8_t>(index < second ? index : second_speed_channel + index - second);
}

std::size_t index_of(std::uint8_t channel, const SignalSet& signals) {
  if (channel < second_speed_channel) return channel;
  return signals.second_speed_index() + channel - second_speed_channel;
}

std::string what_disagrees(const SensorAlarm& alarm, const SignalSet& signals) {
  const InputSignal& input = signals.inputs[alarm.channel];
  const auto shown = [&](std::int32_t counts) {
    return with_unit(input, input.from_counts(counts));
  };
  if (alarm.channel != standard_input::power) {
    return fmt::format("{} against {}", shown(alarm.counts), shown(alarm.other_counts));
  }
  return fmt::format(
      "the power is {}, but torque and speed make {}; check those sensors, and `efficiency` and "
      "`gear_ratio` in [ratings]",
      shown(alarm.counts), shown(alarm.other_counts));
}

// What can be said of any channel, without knowing its range.
MeasurementQuality quality_of(const ChannelValue& channel, Duration stale_after) {
  if (!channel.value) return MeasurementQuality::missing;
  if (channel.age > stale_after) return MeasurementQuality::stale;
  return std::isfinite(*channel.value) ? MeasurementQuality::good : MeasurementQuality::invalid;
}

SensorRule rule_broken_by(MeasurementQuality quality) {
  switch (quality) {
    case MeasurementQuality::invalid: return SensorRule::invalid;
    case MeasurementQuality::out_of_range: return SensorRule::out_of_range;
    case MeasurementQuality::jumped: return SensorRule::jumping;
    case MeasurementQuality::stuck: return SensorRule::stuck;
    default: return SensorRule::stale;
  }
}

bool are_apart(std::int64_t a, std::int64_t b, std::int64_t counts) {
  return a - b >= counts || b - a >= counts;
}

// Under the brake. Idle blades stand in for a bad speed, but not for the torque: a device that
// stops by itself rightly keeps its load for as long as the speed shows no rest.
bool must_show_rest(std::size_t input, const InputMeasurements& all) {
  using namespace standard_input;
  const bool has_speed =
      input != rotor_speed && all[rotor_speed].quality == MeasurementQuality::good;
  return has_speed || input == torque ? shows_rest(all) : shows_idle_blades(all);
}

}  // namespace

std::string describe(const SensorAlarm& alarm, const SignalSet& signals) {
  std::string text = describe(alarm.reason(), catalog_of(signals));
  const std::size_t index = index_of(alarm.channel, signals);
  if (alarm.rule == SensorRule::stale) {
    return fmt::format("{}: the device has not given it for over {:g} ms", text,
                       in_ms(signals.stale_after(index)));
  }
  if (signals.input_at(index) == nullptr) return text;
  const InputSignal& input = *signals.input_at(index);
  const double value = input.from_counts(alarm.counts);
  if (alarm.rule == SensorRule::out_of_range &&
      (alarm.counts == INT32_MIN || alarm.counts == INT32_MAX)) {
    // Counts saturate, so this is not the device's number.
    return fmt::format("{}: it is far outside {:.7g} to {}", text, input.min,
                       with_unit(input, input.max));
  }
  switch (alarm.rule) {
    case SensorRule::stuck: return text + " at " + with_unit(input, value);
    case SensorRule::disagrees: return text + ": " + what_disagrees(alarm, signals);
    case SensorRule::slow:
      if (alarm.counts == 0) return text + ": a read of the driver hangs, and must give up sooner";
      return fmt::format("{}: the loop takes {} ms, and the most is {:g}", text, alarm.counts,
                         in_ms(loop_contract::longest_loop));
    case SensorRule::out_of_range: return input.name + " " + describe_range(input, value);
    case SensorRule::too_high:
    case SensorRule::too_low:
      return fmt::format("{}: it is {}, and its threshold is {}", text, with_unit(input, value),
                         with_unit(input, input.from_counts(alarm.other_counts)));
    case SensorRule::jumping:
      return fmt::format("{}: it went to {} faster than {} in a second", text,
                         with_unit(input, value),
                         with_unit(input, input.max_change_per_s.value_or(0)));
    default: return text;
  }
}

bool SensorMonitor::LeakyBucket::add(bool is_bad, Duration elapsed, Duration capacity) {
  // After a pause, one value says nothing about all the time that passed.
  const Duration step = std::clamp(elapsed, Duration{}, capacity / 4);
  level_ = std::clamp(level_ + (is_bad ? step : -step / 3), Duration{}, capacity);
  is_raised_ = level_ == capacity || (is_raised_ && level_ > Duration{});
  return is_raised_;
}

void SensorMonitor::LeakyBucket::fill(Duration capacity) {
  level_ = capacity;
  is_raised_ = true;
}

SensorMonitor::SensorMonitor(SignalSet signals)
    : signals_(std::move(signals)), histories_(signals_.channels()) {
  ensure(
      signals_.inputs.size() <= max_input_signals && signals_.faults.size() <= max_turbine_faults,
      "too many signals were declared");
}

void SensorMonitor::recall(StopReason reason) {
  began_stopped_ = reason.rule != SensorRule::none;
  if (reason.channel >= signals_.inputs.size()) return;
  histories_[reason.channel].was_stuck = reason.rule == SensorRule::stuck;
}

StuckValues SensorMonitor::stuck_values() const {
  StuckValues values = recalled_;
  for (std::size_t input = 0; input < signals_.inputs.size(); ++input) {
    if (histories_[input].unmoved.is_raised()) values[input] = histories_[input].unmoved_at;
  }
  return values;
}

SignalSample SensorMonitor::examine(const DeviceValues& device, const OutputCounts& demands,
                                    Duration elapsed) {
  SignalSample sample;
  const std::optional<SensorAlarm> unreadable_fault = read_faults(sample, device, elapsed);
  const auto take = [&](std::size_t index) {
    const Measurement measurement = measure(index, device.channels[index], elapsed);
    raise(sample, debounce(index, measurement, device, elapsed));
    return measurement;
  };
  for (std::size_t index = 0; index < signals_.inputs.size(); ++index) {
    sample.inputs[index] = take(index);
  }
  sample.second_speed = take(signals_.second_speed_index());

  raise(sample, compare_speeds(sample, elapsed));
  find_stuck_inputs(sample, demands, elapsed);
  raise(sample, compare_pitch(sample.inputs[standard_input::pitch], demands, elapsed));
  raise(sample, compare_power(sample.inputs, demands, elapsed));
  for (std::size_t index = 0; index < signals_.inputs.size(); ++index) {
    check_thresholds(sample, index, elapsed);
  }
  raise(sample, unreadable_fault);

  // A write may fail just before a read of a whole timeout, so this waits as long as for a stale
  // input. A device that answers nothing is named by its stale inputs.
  const bool answers =
      sample.inputs[standard_input::rotor_speed].quality != MeasurementQuality::stale;
  const Duration patience = signals_.stale_after(standard_input::rotor_speed) + least_patience;
  if (unwritten_.add(device.write_failed && answers, elapsed, patience)) {
    raise(sample, SensorAlarm{SensorRule::unwritable});
  }
  raise(sample, time_loop(device, answers ? elapsed : 0ns));
  return sample;
}

void SensorMonitor::raise(SignalSample& sample, const std::optional<SensorAlarm>& alarm) const {
  if (!alarm) return;
  if (alarm->stop_class == StopClass::warn) {
    if (!sample.warning) sample.warning = alarm;
    return;
  }
  if (!sample.alarm || alarm->stop_class > sample.alarm->stop_class) sample.alarm = alarm;
  const bool is_of_both_speeds =
      alarm->reason() == StopReason{SensorRule::disagrees, standard_input::rotor_speed};
  const bool is_excused = excused_ && (alarm->channel == excused_ || is_of_both_speeds);
  if (!sample.unexcused_alarm && !is_excused) sample.unexcused_alarm = alarm;
}

// The switch counts as a fault. Returns the strictest alarm of those that cannot be read.
std::optional<SensorAlarm> SensorMonitor::read_faults(SignalSample& sample,
                                                      const DeviceValues& device,
                                                      Duration elapsed) {
  std::optional<SensorAlarm> unreadable;
  const auto is_present = [&](std::size_t index, bool is_zero_a_fault) {
    const ChannelValue& channel = device.channels[index];
    const MeasurementQuality quality = quality_of(channel, signals_.stale_after(index));
    if (const auto alarm = debounce(index, {.quality = quality}, device, elapsed)) {
      if (alarm->stop_class == StopClass::warn) raise(sample, alarm);
      if (!unreadable || alarm->stop_class >= unreadable->stop_class) unreadable = alarm;
    }
    const bool present =
        channel.value && std::isfinite(*channel.value) && (*channel.value == 0) == is_zero_a_fault;
    const bool is_switch = index == signals_.switch_index();
    const SensorAlarm reported{
        .rule = SensorRule::reported,
        .channel = channel_at(index, signals_),
        .stop_class = is_switch ? StopClass::trip : signals_.stop_class(index)};
    if (present) raise(sample, reported);
    return present;
  };
  sample.has_switch_tripped = is_present(signals_.switch_index(), true);
  for (std::size_t fault = 0; fault < signals_.faults.size(); ++fault) {
    sample.faults[fault] = is_present(signals_.inputs.size() + fault, false);
  }
  return unreadable;
}

// A bad value says nothing either way, so an alarm stands until good values have ended it.
void SensorMonitor::check_thresholds(SignalSample& sample, std::size_t input, Duration elapsed) {
  const InputSignal& signal = signals_.inputs[input];
  const Measurement& measurement = sample.inputs[input];
  const std::int32_t counts = input == standard_input::flow
                                  ? std::abs(std::max(measurement.counts, -INT32_MAX))
                                  : measurement.counts;
  for (std::size_t index = 0; const Threshold& threshold : signal.thresholds) {
    LeakyBucket& beyond = histories_[input].beyond.at(index++);
    if (is_good(measurement)) {
      beyond.add(threshold.is_upper ? counts > threshold.counts : counts < threshold.counts,
                 elapsed, std::max(least_patience, 3 * signal.update));
    }
    if (!beyond.is_raised()) continue;
    raise(sample,
          SensorAlarm{threshold.is_upper ? SensorRule::too_high : SensorRule::too_low,
                      channel_at(input, signals_), counts, threshold.counts, threshold.stop_class});
  }
}

Measurement SensorMonitor::measure(std::size_t index, const ChannelValue& channel,
                                   Duration elapsed) {
  const InputSignal& signal = *signals_.input_at(index);
  ChannelHistory& history = histories_[index];
  history.last_good_age += elapsed;
  const bool has_just_arrived = channel.age <= std::exchange(history.last_age, channel.age);
  const double value = channel.value.value_or(0);
  Measurement measurement{
      .counts = std::isfinite(value) ? signal.to_counts(value) : 0,
      .age_ms = static_cast<std::uint16_t>(std::clamp<Duration::rep>(channel.age / 1ms, 0, 65'535)),
      .quality = quality_of(channel, signal.stale_after)};
  if (measurement.quality != MeasurementQuality::good) return measurement;

  // A change takes from one measurement to the next. The device may have measured the last good
  // value a whole update before it was asked, and this one at the end of an unusually slow reply.
  const Duration between =
      history.last_good_age - std::min(channel.age, history.arrival_age) + signal.update;
  // Waiting must not make a jump plausible: a broken wire reads zero for good.
  const Duration within = history.jump_within.value_or(std::max(between, signal.update));
  const double change = std::fabs(history.last_good.value_or(value) - value);
  // The last good value may have been a wild one. The way back to the other speed is no jump.
  const auto is_back_at = [&](std::size_t other) {
    const std::optional<double> there = histories_[other].last_good;
    return there && !speeds_.are_apart(signals_.input_at(other)->to_counts(*there) / 1e6,
                                       measurement.counts / 1e6);
  };
  const std::size_t second = signals_.second_speed_index();
  const bool is_jump = signal.max_change_per_s &&
                       change > *signal.max_change_per_s * in_s(within) &&
                       !(index == standard_input::rotor_speed && is_back_at(second)) &&
                       !(index == second && is_back_at(standard_input::rotor_speed));
  if (!signal.is_in_range(value)) {
    measurement.quality = MeasurementQuality::out_of_range;
  } else if (is_jump) {
    measurement.quality = MeasurementQuality::jumped;
    history.jump_within = within;
  } else {
    history.last_good = value;
    history.last_good_age = channel.age;
    history.jump_within.reset();
    if (has_just_arrived) history.arrival_age = channel.age;
  }
  return measurement;
}

std::optional<SensorAlarm> SensorMonitor::compare_speeds(SignalSample& sample, Duration elapsed) {
  Measurement& first = sample.inputs[standard_input::rotor_speed];
  const Measurement& second = sample.second_speed;
  if (is_good(first) && is_good(second)) {
    sample.are_speeds_apart = speeds_.are_apart(first.counts / 1e6, second.counts / 1e6);
    speeds_apart_.add(sample.are_speeds_apart, elapsed, speeds_.patience());
  }
  if (!speeds_apart_.is_raised()) return std::nullopt;
  // Either may be the wrong one, so nothing may be done by this one, least of all to brake.
  if (is_good(first) && !excused_) first.quality = MeasurementQuality::invalid;
  return SensorAlarm{SensorRule::disagrees, standard_input::rotor_speed, first.counts,
                     second.counts};
}

std::optional<SensorAlarm> SensorMonitor::compare_pitch(const Measurement& pitch,
                                                        const OutputCounts& demands,
                                                        Duration elapsed) {
  // A device that has been out of reach may have begun to feather by itself. A stop that is left
  // to the device shows here as a demand to brake.
  const Duration update = signals_.inputs[standard_input::pitch].update;
  const bool is_in_reach = pitch.age_ms * 1ms <= 2 * least_patience + update;
  const bool is_following = std::exchange(was_pitch_in_reach_, is_in_reach) && is_in_reach &&
                            demands[standard_output::brake] == 0;
  const std::int32_t demand = demands[standard_output::pitch_demand];
  if (is_good(pitch)) {
    pitch_astray_.add(pitch_.is_astray(pitch.counts / 1e3, demand / 1e3, is_following, elapsed),
                      elapsed, std::max(PitchComparison::patience, 3 * update));
  } else if (!is_following) {
    was_pitch_in_reach_ = false;  // so that the next good reading starts the comparison afresh
  }
  if (!pitch_astray_.is_raised()) return std::nullopt;
  return SensorAlarm{SensorRule::disagrees, standard_input::pitch, pitch.counts, demand};
}

std::optional<SensorAlarm> SensorMonitor::compare_power(const InputMeasurements& all,
                                                        const OutputCounts& demands,
                                                        Duration elapsed) {
  using namespace standard_input;
  const double speed_rad_s = all[rotor_speed].counts / 1e6;
  if (is_good(all[power]) && is_good(all[torque]) && is_good(all[rotor_speed])) {
    const bool is_off = power_.is_off(all[power].counts, speed_rad_s, all[torque].counts,
                                      demands[standard_output::torque_demand], elapsed);
    power_off_.add(is_off, elapsed,
                   std::max(PowerComparison::patience, 2 * signals_.inputs[power].update));
  }
  if (!power_off_.is_raised()) return std::nullopt;
  const double expected_w =
      signals_.ratings.watts_per_torque_and_speed() * all[torque].counts * speed_rad_s;
  return SensorAlarm{SensorRule::disagrees, power, all[power].counts,
                     rounded(std::clamp(expected_w, -2e9, 2e9))};
}

// A read that is under way has not yet been timed, and shows only in the age of the speed. An alarm
// here ends within seconds of its cause, since a bucket of this size would take half a minute to
// drain.
std::optional<SensorAlarm> SensorMonitor::time_loop(const DeviceValues& device, Duration elapsed) {
  const InputSignal& speed = signals_.inputs[standard_input::rotor_speed];
  const Duration age = device.channels[standard_input::rotor_speed].age;
  const Duration loop =
      std::max(loop_contract::loop_time(speed, device.read_took, device.write_took),
               speed.filter + age + device.write_took);
  const bool is_slow = loop > loop_contract::longest_loop;
  if (is_slow) slow_loop_ = loop;
  const Duration step = std::min(elapsed, least_patience);
  slow_for_ = std::clamp<Duration>(slow_for_ + (is_slow ? step : -step / 3), 0ns,
                                   loop_contract::patience + 500ms);
  if (slow_for_ < loop_contract::patience) return std::nullopt;
  return SensorAlarm{SensorRule::slow, 0, rounded(std::min(std::ceil(in_ms(slow_loop_)), 1e9))};
}

void SensorMonitor::find_stuck_inputs(SignalSample& sample, const OutputCounts& demands,
                                      Duration elapsed) {
  const bool is_parked = demands[standard_output::brake] != 0 && shows_idle_blades(sample.inputs);
  parked_for_ = is_parked ? parked_for_ + std::min(elapsed, least_patience) : 0ns;
  for (std::size_t index = 0; index < signals_.inputs.size(); ++index) {
    const bool is_certain = is_stuck(index, sample.inputs, demands, elapsed);
    if (!is_certain && !is_unproven(index, sample.inputs, demands)) continue;
    Measurement& measurement = sample.inputs[index];
    if (is_good(measurement)) measurement.quality = MeasurementQuality::stuck;
    if (!is_certain) continue;
    // A standard input that is stuck may pass for mended once its turbine is parked.
    const StopClass stop_class =
        signals_.is_declared(index) ? signals_.stop_class(index) : StopClass::trip;
    raise(sample, SensorAlarm{SensorRule::stuck, channel_at(index, signals_), measurement.counts, 0,
                              stop_class});
  }
}

std::optional<SensorAlarm> SensorMonitor::debounce(std::size_t channel,
                                                   const Measurement& measurement,
                                                   const DeviceValues& device, Duration elapsed) {
  ChannelHistory& history = histories_[channel];
  // No device is to be blamed for the time in which this program asked it nothing.
  const bool is_stale = measurement.quality == MeasurementQuality::stale;
  history.paused += device.paused;
  if (!is_stale && device.channels[channel].age < history.paused) history.paused = 0ns;
  if (is_stale && !history.bad.is_raised() &&
      device.channels[channel].age - history.paused <= signals_.stale_after(channel)) {
    return std::nullopt;
  }
  const bool is_bad = measurement.quality != MeasurementQuality::good;
  if (is_stale && device.does_read_hang) {
    history.latest_breach = {SensorRule::slow};
  } else if (is_bad) {
    history.latest_breach = {rule_broken_by(measurement.quality), channel_at(channel, signals_),
                             measurement.counts, 0, signals_.stop_class(channel)};
  }
  // One bad value of a slow sensor lasts for a whole update.
  const InputSignal* input = signals_.input_at(channel);
  const Duration update = input != nullptr ? input->update : 0ns;
  if (!history.bad.add(is_bad, elapsed, std::max(least_patience, 3 * update))) return std::nullopt;
  history.last_good.reset();  // once the sensor is mended, any value may be the right one
  return history.latest_breach;
}

bool SensorMonitor::may_be_parked_value(std::size_t input, const InputMeasurements& all) const {
  const ParkedCounts& parked = signals_.inputs[input].parked;
  const auto fits_with = [&](std::int64_t offset) {
    const std::int64_t counts = all[input].counts - offset;
    return parked.least <= counts && counts <= parked.most;
  };
  return (fits_with(0) || fits_with(histories_[input].at_rest)) &&
         (input != standard_input::rotor_speed || shows_idle_blades(all));
}

// It may have been stuck before the program began. It is not trusted while that is being found out.
bool SensorMonitor::is_unproven(std::size_t input, const InputMeasurements& all,
                                const OutputCounts& demands) const {
  const InputSignal& signal = signals_.inputs[input];
  return signal.stuck_after > 0ns && !histories_[input].has_moved &&
         demands[standard_output::brake] != 0 && all[input].counts > signal.parked.stuck_above &&
         (began_stopped_ || must_show_rest(input, all));
}

// This needs no memory, so it finds a frozen input again after the program has restarted.
bool SensorMonitor::belies_parking(std::size_t input, const InputMeasurements& all) const {
  return parked_for_ >= parking_time &&
         all[input].counts > signals_.inputs[input].parked.stuck_above &&
         must_show_rest(input, all);
}

bool SensorMonitor::is_stuck(std::size_t input, const InputMeasurements& all,
                             const OutputCounts& demands, Duration elapsed) {
  const Duration stuck_after = signals_.inputs[input].stuck_after;
  ChannelHistory& history = histories_[input];
  if (stuck_after == 0ns || all[input].quality != MeasurementQuality::good) {
    return history.unmoved.is_raised();
  }
  if (std::exchange(recalled_[input], std::nullopt) == all[input].counts) history.was_stuck = true;
  history.unmoved_for += elapsed;
  if (history.unmoved_at != all[input].counts) {
    // Without a limit, nothing tells a value at rest from the one at which it was stuck.
    const std::int32_t limit = signals_.inputs[input].parked.stuck_above;
    if (demands[standard_output::brake] != 0 && shows_rest(all) && all[input].counts <= limit &&
        (limit != INT32_MAX || !history.was_stuck)) {
      history.at_rest = all[input].counts;
    }
    history.has_moved = history.unmoved_at.has_value();
    history.unmoved_at = all[input].counts;
    history.unmoved = {};
    history.unmoved_for = 0ns;
    history.others_then = {};
  }
  const bool is_recalled =
      std::exchange(history.was_stuck, false) && !may_be_parked_value(input, all);
  if (is_recalled) history.unmoved.fill(stuck_after);
  const bool is_bad = should_move(input, all, demands) || belies_parking(input, all) ||
                      (history.unmoved.is_raised() && !may_be_parked_value(input, all));
  // A slow meter may catch a swinging load at the same point each time. So the evidence against a
  // power must be unbroken, and the comparison with the torque finds the rest.
  if (input == standard_input::power && !is_bad && !history.unmoved.is_raised()) {
    history.unmoved = {};
  }
  return history.unmoved.add(is_bad, elapsed, stuck_after);
}

bool SensorMonitor::should_move(std::size_t input, const InputMeasurements& all,
                                const OutputCounts& demands) {
  using enum CrossCheck::CrossCheckWhen;
  const std::vector<CrossCheck>& checks = signals_.inputs[input].cross_checks;
  ChannelHistory& history = histories_[input];
  const double generated_w = signals_.ratings.watts_per_torque_and_speed() *
                             all[standard_input::torque].counts *
                             (all[standard_input::rotor_speed].counts / 1e6);

  bool should = checks.empty();
  for (std::size_t index = 0; index < checks.size(); ++index) {
    const CrossCheck& check = checks[index];
    std::optional<std::int32_t>& then = history.others_then.at(index);
    if (check.when != always && demands[standard_output::brake] != 0) {
      then.reset();
    } else if (check.kind == CrossCheck::CrossCheckKind::demand_differs) {
      should = should || are_apart(demands[check.other], all[input].counts, check.counts);
    } else if (all[check.other].quality == MeasurementQuality::good) {
      // A slower input may not yet show what made this one move last.
      const Duration lag = signals_.inputs[check.other].update + all[check.other].age_ms * 1ms;
      if (!then || history.unmoved_for <= lag) {
        then = all[check.other].counts;
        history.generated_then_w = generated_w;
      }
      // A law holds the power by trading torque for speed.
      const bool is_made_up_for =
          input == standard_input::power && check.other == standard_input::torque &&
          std::fabs(generated_w - history.generated_then_w) < signals_.ratings.power_w / 50.0;
      should =
          should || (are_apart(all[check.other].counts, *then, check.counts) && !is_made_up_for);
    }
  }
  return should;
}

}  // namespace tidal

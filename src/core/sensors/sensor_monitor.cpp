#include "core/sensors/sensor_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/errors.hpp"

namespace tidal {
namespace {

// By then even a rotor that its device stops alone has slowed down, and every sensor shows it.
constexpr Duration parking_time = 3s;

// Laws keep their demand within a degree of the measured pitch, so while a turbine runs, a frozen
// pitch shows as no more than that. A drive may be slow to begin, so this takes longer to count.
constexpr std::int32_t pitch_lead_mdeg = 950;
constexpr int pitch_lead_patience = 4;
constexpr std::int32_t end_stop_mdeg = 5'000;  // how far short of either end the blades may stop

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
  if (alarm.rule == SensorRule::stale) {
    return fmt::format("{}: the device has not given it for over {:g} ms", text,
                       in_ms(signals.stale_after(alarm.channel)));
  }
  if (alarm.channel >= signals.inputs.size()) return text;
  const InputSignal& input = signals.inputs[alarm.channel];
  const double value = input.from_counts(alarm.counts);
  switch (alarm.rule) {
    case SensorRule::stuck:
      return text + " at " + with_unit(input, value) +
             (alarm.is_below_generator
                  ? ", or the power reads high or the torque low: check all three"
                  : "");
    case SensorRule::out_of_range: return input.name + " " + describe_range(input, value);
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
  const bool is_speed = reason.channel == standard_input::rotor_speed;
  began_stopped_ = reason.rule != SensorRule::none;
  if (reason.channel >= signals_.inputs.size()) return;
  histories_[reason.channel].was_stuck =
      reason.rule == SensorRule::stuck || (is_speed && reason.rule == SensorRule::jumping);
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
  const auto raise = [&](const std::optional<SensorAlarm>& alarm) {
    if (!sample.alarm) sample.alarm = alarm;
  };
  const std::size_t inputs = signals_.inputs.size();

  std::optional<SensorAlarm> unreadable_fault;
  for (std::size_t index = inputs; index < signals_.channels(); ++index) {
    const ChannelValue& channel = device.channels[index];
    const MeasurementQuality quality = quality_of(channel, signals_.stale_after(index));
    if (channel.value && std::isfinite(*channel.value) && *channel.value != 0) {
      sample.faults[index - inputs] = true;
      raise(SensorAlarm{SensorRule::reported, static_cast<std::uint8_t>(index)});
    }
    if (const auto alarm = debounce(index, {.quality = quality}, device, elapsed))
      unreadable_fault = alarm;
  }

  for (std::size_t index = 0; index < inputs; ++index) {
    sample.inputs[index] = measure(index, device.channels[index], elapsed);
  }
  const bool is_parked = demands[standard_output::brake] != 0 && shows_idle_blades(sample.inputs);
  parked_for_ = is_parked ? parked_for_ + std::min(elapsed, least_patience) : 0ns;
  time_pitch_lead(sample.inputs, demands, elapsed);
  speed_.observe(sample.inputs, demands, elapsed);
  sample.inputs[standard_input::rotor_speed].quality = speed_quality(sample.inputs);
  for (std::size_t index = 0; index < inputs; ++index) {
    raise(debounce(index, sample.inputs[index], device, elapsed));
  }
  for (std::size_t index = 0; index < inputs; ++index) {
    const bool is_certain = is_stuck(index, sample.inputs, demands, elapsed);
    if (!is_certain && !is_unproven(index, sample.inputs, demands)) continue;
    Measurement& measurement = sample.inputs[index];
    if (measurement.quality == MeasurementQuality::good) {
      measurement.quality = MeasurementQuality::stuck;
    }
    if (!is_certain) continue;
    raise(SensorAlarm{SensorRule::stuck, static_cast<std::uint8_t>(index), measurement.counts});
  }

  raise(unreadable_fault);
  // A write may fail just before a read of a whole timeout, so this waits as long as for a stale
  // input. A device that answers nothing is named by its stale inputs.
  const bool answers =
      sample.inputs[standard_input::rotor_speed].quality != MeasurementQuality::stale;
  const Duration patience = signals_.stale_after(standard_input::rotor_speed) + least_patience;
  if (unwritten_.add(device.write_failed && answers, elapsed, patience)) {
    raise(SensorAlarm{SensorRule::unwritable});
  }
  return sample;
}

Measurement SensorMonitor::measure(std::size_t input, const ChannelValue& channel,
                                   Duration elapsed) {
  const InputSignal& signal = signals_.inputs[input];
  ChannelHistory& history = histories_[input];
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
  const double fall = history.last_good.value_or(value) - value;
  // The last good value may have been a spike, and the way back from one is no fall.
  const double net_fall = std::min(fall, history.good_before.value_or(value + fall) - value);
  // A slow reply holds up the demands too, so the load meanwhile is not known.
  const bool is_load_known =
      speed_.is_driven() && channel.age <= history.arrival_age + signal.update;
  const bool outruns_its_load =
      input == standard_input::rotor_speed && (is_load_known || history.jump_within) &&
      signal.to_counts(net_fall) / 1e6 > speed_.deepest_fall_rad_s(within);
  if (!signal.is_in_range(value)) {
    measurement.quality = MeasurementQuality::out_of_range;
  } else if (outruns_its_load || (signal.max_change_per_s &&
                                  std::fabs(fall) > *signal.max_change_per_s * in_s(within))) {
    measurement.quality = MeasurementQuality::jumped;
    history.jump_within = within;
  } else {
    if (history.last_good != value) history.good_before = std::exchange(history.last_good, value);
    history.last_good_age = channel.age;
    history.jump_within.reset();
    if (has_just_arrived) history.arrival_age = channel.age;
  }
  return measurement;
}

// Unlike `measure`, this looks at the other inputs.
MeasurementQuality SensorMonitor::speed_quality(const InputMeasurements& all) const {
  using enum MeasurementQuality;
  const Measurement& speed = all[standard_input::rotor_speed];
  const ChannelHistory& history = histories_[standard_input::rotor_speed];
  if (speed.quality != good) return speed.quality;
  if (speed_.is_too_low()) return speed_.has_dropped() ? jumped : stuck;

  const SensorAlarm& breach = history.latest_breach;
  const bool is_as_it_was = shows_rest(all)
                                ? !shows_idle_blades(all)
                                : !speed_.is_more_than_noise(breach.counts, speed.counts);
  if (!history.bad.is_raised() || !is_as_it_was) return good;
  if (breach.rule == SensorRule::jumping) return jumped;
  return breach.rule == SensorRule::stuck ? stuck : good;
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
  if (is_bad) {
    history.latest_breach = {
        rule_broken_by(measurement.quality), static_cast<std::uint8_t>(channel), measurement.counts,
        channel == standard_input::rotor_speed && speed_.was_below_generator()};
  }
  // One bad value of a slow sensor lasts for a whole update.
  const Duration update = channel < signals_.inputs.size() ? signals_.inputs[channel].update : 0ns;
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

void SensorMonitor::time_pitch_lead(const InputMeasurements& all, const OutputCounts& demands,
                                    Duration elapsed) {
  const std::int32_t pitch = all[standard_input::pitch].counts;
  const std::int32_t demand = demands[standard_output::pitch_demand];
  const double room_mdeg = demand > pitch ? Ratings::feathered_deg * 1e3 - pitch : pitch;
  const bool is_led = histories_[standard_input::pitch].unmoved_at == pitch &&
                      are_apart(demand, pitch, pitch_lead_mdeg) && room_mdeg > end_stop_mdeg;
  pitch_led_for_ = is_led ? pitch_led_for_ + std::min(elapsed, least_patience) : 0ns;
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
  const bool is_speed = input == standard_input::rotor_speed;
  const bool is_recalled =
      std::exchange(history.was_stuck, false) && !may_be_parked_value(input, all);
  // A failure to start keeps its own time, because noise on a broken wire is no movement.
  if (is_recalled || (is_speed && speed_.fails_to_start(stuck_after))) {
    history.unmoved.fill(stuck_after);
  }
  const bool is_bad =
      should_move(input, all, demands) || belies_parking(input, all) ||
      (is_speed && speed_.should_have_moved()) ||
      (input == standard_input::pitch && pitch_led_for_ >= pitch_lead_patience * stuck_after) ||
      (history.unmoved.is_raised() && !may_be_parked_value(input, all));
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

#include "core/sensors/instruments.hpp"

#include <cstdlib>
#include <utility>

#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

ProofReadings proof_readings_of(const SignalSample& sample) {
  const auto if_good = [](const Measurement& measurement, double counts_per_unit) {
    return measurement.quality == MeasurementQuality::good
               ? std::optional{measurement.counts / counts_per_unit}
               : std::nullopt;
  };
  return {if_good(sample.inputs[standard_input::rotor_speed], 1e6),
          if_good(sample.second_speed, 1e6),
          if_good(sample.inputs[standard_input::pitch], 1e3),
          sample.has_switch_tripped,
          sample.alarm.has_value(),
          sample.unexcused_alarm};
}

// Until two speeds have differed for long enough to stop the turbine, the higher is the safer to
// act on. But one wild value of the second must not make a law trip.
std::int32_t speed_to_act_on_urad_s(const SignalSample& sample, const Ratings& ratings) {
  const std::int32_t first = sample.inputs[standard_input::rotor_speed].counts;
  if (!sample.are_speeds_apart) return first;
  const std::int32_t below_the_trip = rounded(1e6 * (ratings.overspeed_rad_s() - 1e-3));
  return std::max(first, std::min(sample.second_speed.counts, below_the_trip));
}

}  // namespace

Instruments::Instruments(SignalSet signals, SampleDetail detail)
    : monitor_(std::move(signals)), detail_(detail) {
  for (std::size_t index = 0; const OutputSignal& output : monitor_.signals().outputs) {
    is_blade_.set(index++, is_blade_demand(output.name));
  }
  advance(0ns, Demand{});
}

const OutputCounts& Instruments::advance(Duration cycle, const Demand& demand) {
  since_read_ += cycle;
  outputs_[standard_output::pitch_demand] = rounded(demand.pitch_deg * 1e3);
  outputs_[standard_output::torque_demand] = rounded(demand.torque_nm);
  outputs_[standard_output::brake] = demand.brake ? 1 : 0;
  // The rules must see what the device gets, or a limit in its map would get a sensor blamed.
  for (std::size_t index = 0; index < standard_output::count; ++index) {
    const OutputSignal& output = signals().outputs[index];
    outputs_[index] =
        std::clamp(outputs_[index], output.to_counts(output.min), output.to_counts(output.max));
  }
  for (std::size_t index = standard_output::count; index < signals().outputs.size(); ++index) {
    const OutputSignal& output = signals().outputs[index];
    double value = is_blade_[index] ? demand.pitch_deg : output.safe.value_or(0);
    if (const auto given = demand.further.at(index - standard_output::count)) {
      value = output.from_counts(*given);
    }
    outputs_[index] = output.to_counts(std::clamp(value, output.min, output.max));
  }
  return outputs_;
}

Sensors Instruments::read(const DeviceValues& device) {
  using namespace standard_input;
  const SignalSample sample = monitor_.examine(device, outputs_, std::exchange(since_read_, 0ns));
  const InputMeasurements& inputs = sample.inputs;
  alarm_ = is_tested_ ? sample.alarm : SensorAlarm{SensorRule::untested};
  warning_ = sample.warning ? sample.warning->reason() : StopReason{};
  proof_readings_ = proof_readings_of(sample);
  faults_ = static_cast<std::uint32_t>(sample.faults.to_ulong());
  measurements_.clear();
  for (std::size_t index = 0; index < measurements_per_sample(); ++index) {
    measurements_.push_back(inputs[index]);
  }

  // A flow meter may be slow, so one bad value of it may last for seconds. A law needs the flow
  // only to cut in and out, and must go on controlling the rotor meanwhile.
  if (inputs[flow].quality == MeasurementQuality::good) {
    good_flow_mm_s_ = std::abs(std::max(inputs[flow].counts, -INT32_MAX));
  }
  Sensors sensors{good_flow_mm_s_.value_or(0), speed_to_act_on_urad_s(sample, signals().ratings),
                  inputs[pitch].counts, inputs[torque].counts, inputs[power].counts};
  for (unsigned input = 0; input < count; ++input) {
    const bool is_good = input == flow ? good_flow_mm_s_.has_value()
                                       : inputs[input].quality == MeasurementQuality::good;
    if (!is_good) sensors.suspect |= static_cast<std::uint8_t>(1U << input);
  }
  return sensors;
}

}  // namespace tidal

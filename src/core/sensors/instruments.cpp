#include "core/sensors/instruments.hpp"

#include <cstdlib>
#include <utility>

#include "core/control/arithmetic.hpp"

namespace tidal {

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

Demand Instruments::restrained(Demand demand) const {
  const std::optional<Restraint>& least = restraint();
  if (!least || demand.brake) return demand;
  const double more_deg = std::max(least->least_pitch_deg - demand.pitch_deg, 0.0);
  demand.pitch_deg = std::max(demand.pitch_deg, least->least_pitch_deg);
  demand.torque_nm = std::max(demand.torque_nm, least->least_torque_nm);
  for (std::size_t index = standard_output::count; index < signals().outputs.size(); ++index) {
    const OutputSignal& output = signals().outputs[index];
    const std::size_t further = index - standard_output::count;
    if (const auto given = demand.further.at(further); given && is_blade_[index]) {
      demand.further.set(further, output.to_counts(output.from_counts(*given) + more_deg));
    }
  }
  return demand;
}

Sensors Instruments::read(const DeviceValues& device) {
  using namespace standard_input;
  const SignalSample sample = monitor_.examine(device, outputs_, std::exchange(since_read_, 0ns));
  const InputMeasurements& inputs = sample.inputs;
  alarm_ = sample.alarm;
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
  Sensors sensors{good_flow_mm_s_.value_or(0), inputs[rotor_speed].counts, inputs[pitch].counts,
                  inputs[torque].counts, inputs[power].counts};
  for (unsigned input = 0; input < count; ++input) {
    const bool is_good = input == flow ? good_flow_mm_s_.has_value()
                                       : inputs[input].quality == MeasurementQuality::good;
    if (!is_good) sensors.suspect |= static_cast<std::uint8_t>(1U << input);
  }
  return sensors;
}

}  // namespace tidal

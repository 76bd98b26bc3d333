#include "plant/simulated_device.hpp"

#include <cmath>

namespace tidal {
namespace {

constexpr double speed_noise_urad_s = 100;
constexpr std::uint64_t readings_per_spike = 25;
constexpr int readings_to_climb = 10;
constexpr double house_load_w = 2'000;

// From 0 up to 1 and back, in each turn. A sine would need libm.
double triangle(double turns) { return 1 - std::fabs(2 * (turns - std::floor(turns)) - 1); }

SignalScale unnamed(const KeyedScale& scale) {
  return {.counts_per_unit = scale.counts_per_unit,
          .min = scale.min_counts / scale.counts_per_unit,
          .max = scale.max_counts / scale.counts_per_unit};
}

}  // namespace

SimulatedDevice::SimulatedDevice(const SignalTable& declared, TurbineId turbine, Random noise)
    : is_plc_(!declared.empty()),
      is_reversed_(is_plc_ && turbine % 2 == 1),
      noise_(noise),
      further_(declared.inputs.begin(), declared.inputs.end()),
      values_(standard_input::count + further_.size() + declared.faults) {}

Instruments SimulatedDevice::instruments(const SignalTable& declared,
                                         const Ratings& ratings) const {
  SignalSet signals = standard_signals(ratings);
  signals.inputs[standard_input::flow].stuck_after = 0ns;  // a simulated tide need not turn
  for (const KeyedScale& input : declared.inputs) signals.inputs.push_back({unnamed(input)});
  for (const KeyedScale& output : declared.outputs) signals.outputs.push_back({unnamed(output)});
  signals.faults.resize(declared.faults);
  if (is_plc_) return Instruments{std::move(signals)};

  for (InputSignal& input : signals.inputs) {
    input.update = 10ms;
    input.stuck_after = 0ns;
  }
  signals.second_speed.update = 10ms;
  // A sensor with noise needs no other signal to show that it is stuck.
  InputSignal& speed = signals.inputs[standard_input::rotor_speed];
  speed.cross_checks.clear();
  speed.stuck_after = least_patience;
  return Instruments{std::move(signals), SampleDetail::sensors_only};
}

void SimulatedDevice::advance(Duration cycle, const Rotor& rotor) {
  age_ += cycle;
  speed_age_ += cycle;
  azimuth_deg_ += rotor.speed_rad_s() * in_s(cycle) * (180 / std::numbers::pi);
  if (azimuth_deg_ >= 360) azimuth_deg_ -= 360;
}

DeviceValues SimulatedDevice::read(const Rotor& rotor, double flow_m_s) {
  if (!is_plc_ || age_ >= plc_update) measure(rotor, flow_m_s);
  DeviceValues device;
  for (std::size_t channel = 0; channel < values_.size(); ++channel) {
    device.channels[channel] = {values_[channel], age_};
  }
  device.channels[standard_input::rotor_speed].age = speed_age_;
  device.channels[values_.size()] = {second_speed_rad_s_, age_};
  // The switch stays closed, because the actuator's own overspeed trip sees a model's true speed.
  device.channels[values_.size() + 1] = {1.0, age_};
  return device;
}

void SimulatedDevice::measure(const Rotor& rotor, double flow_m_s) {
  using namespace standard_input;
  age_ = 0ns;
  if (fault_ != SensorFault::stale) speed_age_ = 0ns;
  values_[flow] = is_reversed_ ? -flow_m_s : flow_m_s;
  measure_speeds(rotor);
  values_[pitch] = rotor.pitch_deg();
  values_[torque] = rotor.torque_nm();
  values_[power] = rotor.power_w() - (is_plc_ ? house_load_w : 0);
  for (std::size_t index = 0; index < further_.size(); ++index) {
    values_[count + index] = further_value(index, rotor, flow_m_s);
  }
  const std::size_t first_fault = count + further_.size();
  if (first_fault < values_.size()) values_[first_fault] = fault_ == SensorFault::reported ? 1 : 0;
}

void SimulatedDevice::measure_speeds(const Rotor& rotor) {
  double& first = values_[standard_input::rotor_speed];
  const double rated = rotor.ratings().speed_rad_s();
  const std::int32_t noisy_urad_s =
      rounded(rotor.speed_rad_s() * 1e6 + noise_.between(0, speed_noise_urad_s));
  // By chance alone, the noise would now and then repeat itself for long enough to seem stuck.
  repeats_ = noisy_urad_s == rounded(first * 1e6) ? repeats_ + 1 : 0;
  double healthy = (noisy_urad_s + (repeats_ > 2 ? 1 : 0)) / 1e6;
  if (is_plc_) healthy = std::round(rotor.speed_rad_s() * 1e3) / 1e3;
  climbed_ =
      std::clamp(climbed_ + (fault_ == SensorFault::too_fast ? 1 : -1), 0, readings_to_climb);
  healthy += (1.01 * rotor.ratings().overspeed_rad_s() - rotor.speed_rad_s()) * climbed_ /
             readings_to_climb;
  const bool spike_due = ++readings_ % readings_per_spike == 0;
  second_speed_rad_s_ = healthy;
  switch (fault_) {
    case SensorFault::stuck:
    case SensorFault::stale: break;
    case SensorFault::out_of_range: first = 10 * rated; break;
    case SensorFault::spikes: first = spike_due ? healthy + rated : healthy; break;
    default: first = healthy;
  }
}

// The model has no blades of its own. So a blade's load is only a plausible figure, which rises
// with the flow and once in each turn, and a signal that Tidal does not know just sweeps its range.
double SimulatedDevice::further_value(std::size_t index, const Rotor& rotor,
                                      double flow_m_s) const {
  using namespace known_signal;
  const KeyedScale& scale = further_[index];
  const double min = scale.min_counts / scale.counts_per_unit;
  const double max = scale.max_counts / scale.counts_per_unit;
  const double sweeps = static_cast<double>(readings_ + 137 * index) / 3'000;
  double value = min + (max - min) * (0.25 + triangle(sweeps) / 2);
  if (scale.key == azimuth.key) value = azimuth_deg_;
  for (unsigned blade = 0; blade < root_moment.size(); ++blade) {
    if (scale.key == blade_pitch[blade].key) value = rotor.pitch_deg();
    if (scale.key != root_moment[blade].key) continue;
    const double shear = 0.9 + 0.2 * triangle(azimuth_deg_ / 360 + (blade + 1) / 2.0);
    value = 200 * squared(flow_m_s) * (1 - rotor.pitch_deg() / Ratings::feathered_deg) * shear;
  }
  return std::clamp(value, min, max);
}

}  // namespace tidal

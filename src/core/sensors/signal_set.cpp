#include "core/sensors/signal_set.hpp"

namespace tidal {

const InputSignal* SignalSet::input_at(std::size_t channel) const {
  if (channel == second_speed_index()) return &second_speed;
  return channel < inputs.size() ? &inputs[channel] : nullptr;
}

const TurbineFault& SignalSet::fault_at(std::size_t channel) const {
  return channel == switch_index() ? overspeed_switch : faults[channel - inputs.size()];
}

const std::string& SignalSet::channel_name(std::size_t channel) const {
  const InputSignal* input = input_at(channel);
  return input != nullptr ? input->name : fault_at(channel).name;
}

StopClass SignalSet::stop_class(std::size_t channel) const {
  const InputSignal* input = input_at(channel);
  return input != nullptr ? input->stop_class : fault_at(channel).stop_class;
}

Duration SignalSet::stale_after(std::size_t channel) const {
  const InputSignal* input = input_at(channel);
  return input != nullptr ? input->stale_after : fault_at(channel).stale_after;
}

SignalCatalog catalog_of(const SignalSet& signals) {
  SignalCatalog catalog{{signals.inputs.begin() + standard_input::count, signals.inputs.end()},
                        {signals.outputs.begin() + standard_output::count, signals.outputs.end()}};
  for (const TurbineFault& fault : signals.faults) catalog.faults.push_back(fault.name);
  return catalog;
}

namespace {

InputSignal standard(std::size_t index, double min, double max) {
  InputSignal input{SignalCatalog{}.input(index)};
  input.min = min;
  input.max = max;
  return input;
}

// journal/declared-signals.md has the reason for each of these.
void add_stuck_rules(std::vector<InputSignal>& inputs, const Ratings& rated) {
  using namespace standard_input;
  using enum CrossCheck::CrossCheckKind;
  using enum CrossCheck::CrossCheckWhen;
  const std::int32_t tenth_of_torque = inputs[torque].to_counts(rated.torque_nm / 10);

  // Two speeds that have frozen together still agree, and only this finds them.
  inputs[rotor_speed].cross_checks = {
      {input_moved, pitch, inputs[pitch].to_counts(45), brake_released}};
  inputs[pitch].cross_checks = {
      {demand_differs, standard_output::pitch_demand, inputs[pitch].to_counts(5), always}};
  inputs[torque].cross_checks = {
      {demand_differs, standard_output::torque_demand, tenth_of_torque, brake_released}};
  inputs[power].cross_checks = {{input_moved, torque, tenth_of_torque, brake_released}};

  inputs[rotor_speed].parked = {INT32_MIN,
                                inputs[rotor_speed].to_counts(Ratings::braking_speed_rad_s) - 1,
                                inputs[rotor_speed].to_counts(turning_rad_s)};
  inputs[pitch].parked = {inputs[pitch].to_counts(Ratings::feathered_deg - 5), INT32_MAX};
  inputs[torque].parked = {-tenth_of_torque / 10, tenth_of_torque / 10, tenth_of_torque};
  inputs[power].parked = {INT32_MIN, rated.power_w / 500, rated.power_w / 50};

  for (InputSignal& input : inputs) input.stuck_after = 1s;
  inputs[flow].stuck_after = 2h;  // no other signal proves that the flow changed, but tides turn
}

}  // namespace

SignalSet standard_signals(const Ratings& ratings) {
  const double fastest_flow = 3 * ratings.cut_out_m_s;
  const double speed = ratings.speed_rad_s();
  const double power = ratings.power_w;
  SignalSet signals{.ratings = ratings};
  // The flow is negative on the ebb. Power and torque are negative while the turbine feeds its own
  // loads, or motors.
  signals.inputs = {standard(standard_input::flow, -fastest_flow, fastest_flow),
                    standard(standard_input::rotor_speed, -0.1, 3 * speed),
                    standard(standard_input::pitch, -5, Ratings::feathered_deg + 5),
                    standard(standard_input::torque, -ratings.torque_nm / 4, 2 * ratings.torque_nm),
                    standard(standard_input::power, -power / 4, 4 * power)};
  // Water, generator and brake together cannot change the rotor's speed faster than this.
  signals.inputs[standard_input::rotor_speed].max_change_per_s = 10;
  signals.second_speed = signals.inputs[standard_input::rotor_speed];
  signals.second_speed.name = second_speed_name;
  add_stuck_rules(signals.inputs, ratings);

  // Only the pitch has a safe value. Dropping the torque would speed the rotor up, and the brake
  // may be applied only once the rotor is slow.
  signals.outputs = {
      {{"pitch_demand", "deg", 1e3, 0, Ratings::feathered_deg}, Ratings::feathered_deg},
      {{"torque_demand", "Nm", 1, 0, ratings.peak_torque_nm()}},
      {{"brake", "", 1, 0, 1}}};
  return signals;
}

}  // namespace tidal

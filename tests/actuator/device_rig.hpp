// A real turbine's side in virtual time: the shipped law, the actuator and DeviceControl, in a
// closed loop with a model of a PLC and its rotor. The PLC has no overspeed switch.
#pragma once

#include <cmath>
#include <functional>

#include "core/actuator/device_control.hpp"
#include "core/control/shipped_laws.hpp"
#include "core/sensors/rotor_physics.hpp"
#include "plant/rotor.hpp"
#include "plant/sea.hpp"

namespace tidal {

// How a healthy PLC gives the five standard inputs.
struct PlcTraits {
  const char* name = "ordinary";
  std::array<double, 5> step{0.001, 0.001, 0.01, 1, 10};
  std::array<Duration, 5> update{20ms, 20ms, 20ms, 20ms, 20ms};
  Duration poll = 10ms;  // an answer arrives as the next question is asked
  double flow_sign = 1;
  double flow_noise_m_s = 0;
  Duration stale_after = least_patience;
  // With these, the rotor is not the one that the turbine's side reckons with.
  std::array<double, 5> gain{1, 1, 1, 1, 1};
  double inertia_factor = 1;
  double pitch_skew = 0;    // the share by which it gets more of the flow at 30 degrees than at 10
  double stall = 0;         // the share of the flow that it loses at fine pitch while it is slow
  Duration flow_lag{};      // the meter's time constant
  double other_eddies = 0;  // the share of the meter's turbulence that the rotor does not get
  double pitch_effect = 1;  // its blades brake it as the model's do at this share of their pitch
  double pitch_zero_deg = 0;  // by which the reading is high
  double dead_band_deg = 0;   // within which its drive ignores a demand
  double end_stop_deg = Ratings::feathered_deg;

  [[nodiscard]] Ratings true_ratings() const {
    return {.inertia_kg_m2 = reference_model.inertia_kg_m2 * inertia_factor};
  }
};

class DeviceRig {
 public:
  static constexpr Duration cycle = 10ms;

  explicit DeviceRig(const PlcTraits& traits = {}, const SeaState& sea = {.turbulence = 0.02})
      : traits_(traits), sea_(sea, 0), sea_at_meter_(sea, 1), noise_(sea.seed) {}

  void run_for(Duration span) {
    for (; span > 0ns; span -= cycle) step();
  }
  bool run_until(const std::function<bool()>& holds, Duration limit) {
    for (; limit > 0ns && !holds(); limit -= cycle) step();
    return holds();
  }
  bool stops_within(Duration limit) {
    return run_until([&] { return latch().is_set(); }, limit);
  }

  void freeze(std::size_t input) { show(input, measured_.at(input)); }
  void show(std::size_t input, double value) {
    faults.at(input) = [value](double) { return value; };
  }
  void restart() { released_ = latch().since; }
  void switch_law(decltype(&pitch_and_brake_law) law) {
    law_ = law;
    memory_ = {};
    is_switching_ = true;
  }
  void lock() {
    setpoints.run = false;
    locks_.changed = cycle_;
    locks_.held.push_back(LockId{1});
  }
  // As after a crash of the program, which keeps only its latch and its locks.
  void restart_plant() {
    control = DeviceControl{signals(), latch().reason};
    actuator_ = Actuator{{.cycle = cycle}, reference_model, latch(), {}, locks_};
    written.reset();
    for (int down = 0; down < 50; ++down) advance_plc();
  }

  [[nodiscard]] double measured(std::size_t input) const { return measured_.at(input); }
  [[nodiscard]] Latch latch() const { return actuator_.feedback().latch; }
  [[nodiscard]] std::string reason() const { return describe(latch().reason, {}); }
  [[nodiscard]] bool is_parked() const {
    return rotor.speed_rad_s() == 0 && rotor.pitch_deg() == Ratings::feathered_deg &&
           (!written || (written->brake && written->torque_nm == 0));
  }

 private:
  PlcTraits traits_;

 public:
  Rotor rotor{traits_.true_ratings()};
  DeviceControl control{signals()};
  Setpoints setpoints;
  Format format = first_format;
  double flow_factor = 1;
  bool is_link_down = false;
  std::array<std::function<double(double)>, 5> faults;  // from the last reading to the next
  std::optional<Demand> written;                        // nothing while the PLC is left alone
  double top_speed_rad_s = 0;
  double top_braked_rad_s = 0;  // at which the PLC was told to brake
  Duration overruled_for{};     // with more torque than was demanded, and for no need
  Duration restrained_for{};    // whatever the reading
  double needless_j = 0;        // generated beyond the demand, at a speed that no law would fear

 private:
  [[nodiscard]] SignalSet signals() const {
    SignalSet all = standard_signals(reference_model);
    for (std::size_t index = 0; InputSignal & input : all.inputs) {
      input.update = traits_.update.at(index++);
      input.stale_after = std::max({traits_.stale_after, 3 * input.update, 3 * traits_.poll});
      input.stuck_after = std::max(input.stuck_after, 3 * input.update);
    }
    return all;
  }

  void step() {
    advance_plc();
    control.observe(values_);
    written.reset();
    const Demand demand = actuator_.demand(control.speed_rad_s());
    if (const auto outputs = control.advance(cycle, demand)) {
      written = Demand{(*outputs)[0] / 1e3, 1.0 * (*outputs)[1], (*outputs)[2] != 0};
      const bool reads_true = rotor.speed_rad_s() < control.speed_rad_s() + 0.06;
      if (written->torque_nm > demand.torque_nm + 1) restrained_for += cycle;
      if (reads_true && written->torque_nm > demand.torque_nm + 1) overruled_for += cycle;
      if (rotor.speed_rad_s() < 1.04 * reference_model.speed_rad_s() && !latch().is_set()) {
        needless_j += (written->torque_nm - demand.torque_nm) * rotor.speed_rad_s() * in_s(cycle) *
                      reference_model.watts_per_torque_and_speed();
      }
      if (written->brake) top_braked_rad_s = std::max(top_braked_rad_s, rotor.speed_rad_s());
    }
    cycle_ = cycle_ + 1;
    actuator_.check_overspeed(control.speed_rad_s(), cycle_, log_);
    actuator_.open(cycle_, true, log_);
    LawInput input{control.sensors(), setpoints, latch().is_set(), cycle, reference_model};
    input.format = format;
    if (std::exchange(is_switching_, false)) input.handover = commanded_;
    commanded_ = law_(memory_, input);
    actuator_.check_sensors(control.instruments().alarm(), cycle_, log_);
    const Command command{.cycle = cycle_,
                          .actuation = commanded_,
                          .generation = Cycle{1},
                          .released_stop = released_,
                          .locks = locks_,
                          .stop = !setpoints.run};
    for (ReplicaIndex voter = 0; voter < 2; ++voter) {
      actuator_.receive(Ballot{command, Epoch{1}}, {voter, cycle_}, log_);
    }
    actuator_.close(log_);
    log_.clear();
  }

  [[nodiscard]] double share_of_flow(double flow_m_s) const {
    const double slowness = 1 - reference_model.matching_flow_m_s(rotor.speed_rad_s()) / flow_m_s;
    const double stalled = std::max(slowness, 0.0) * std::max(1 - rotor.pitch_deg() / 30, 0.0);
    return (1 + traits_.pitch_skew * (std::min(rotor.pitch_deg(), 40.0) - 10) / 20) *
           (1 - traits_.stall * stalled) * share_for_less_drag(flow_m_s);
  }

  [[nodiscard]] double share_for_less_drag(double flow_m_s) const {
    if (traits_.pitch_effect == 1) return 1;
    const auto drag_nm = [&](double pitch_deg) {
      return -water_torque_nm(reference_model, 0, rotor.speed_rad_s(), pitch_deg);
    };
    const double pitch_deg = std::min(rotor.pitch_deg(), 80.0);
    const double spared_nm = drag_nm(pitch_deg) - drag_nm(traits_.pitch_effect * pitch_deg);
    return std::sqrt(1 + spared_nm / water_torque_nm(reference_model, flow_m_s, 0, pitch_deg));
  }

  void meter_flow() {
    sea_at_meter_.advance(in_s(cycle));
    const double now_m_s =
        flow_factor * std::lerp(sea_.flow_m_s(), sea_at_meter_.flow_m_s(), traits_.other_eddies);
    metered_m_s_ = std::lerp(metered_m_s_.value_or(now_m_s), now_m_s,
                             in_s(cycle) / in_s(cycle + traits_.flow_lag));
  }

  void advance_plc() {
    const bool is_slow = rotor.speed_rad_s() < Ratings::braking_speed_rad_s;
    if (is_link_down) {
      written.reset();
      asked_ = {};
    }
    Demand obeyed = written.value_or(is_slow ? Demand{} : Demand{90, rotor.torque_nm(), false});
    obeyed.pitch_deg = std::min(obeyed.pitch_deg, traits_.end_stop_deg);
    if (std::fabs(obeyed.pitch_deg - rotor.pitch_deg()) < traits_.dead_band_deg)
      obeyed.pitch_deg = rotor.pitch_deg();
    rotor.obey(obeyed);
    sea_.advance(in_s(cycle));
    const double flow_m_s = sea_.flow_m_s() * flow_factor;
    rotor.advance(in_s(cycle), flow_m_s * share_of_flow(flow_m_s));
    meter_flow();
    top_speed_rad_s = std::max(top_speed_rad_s, rotor.speed_rad_s());

    const std::array truth{traits_.flow_sign * metered_m_s_.value_or(0) +
                               traits_.flow_noise_m_s * noise_.between(-1.0, 1.0),
                           rotor.speed_rad_s(), rotor.pitch_deg() + traits_.pitch_zero_deg,
                           rotor.torque_nm(), rotor.power_w() - 2'000};
    for (std::size_t input = 0; input < truth.size(); ++input) {
      if (now_ % traits_.update[input] == 0ns) {
        const double value =
            faults[input] ? faults[input](measured_[input]) : truth[input] * traits_.gain[input];
        measured_[input] = std::round(value / traits_.step[input]) * traits_.step[input];
      }
      values_.channels[input].age += cycle;
      if (is_link_down || now_ % traits_.poll != 0ns) continue;
      values_.channels[input] = {asked_[input].value_or(measured_[input]), traits_.poll};
      asked_[input] = measured_[input];
    }
    now_ += cycle;
  }

  Sea sea_;
  Sea sea_at_meter_;
  std::optional<double> metered_m_s_;
  Random noise_;
  Duration now_{};
  std::array<double, 5> measured_{};
  std::array<std::optional<double>, 5> asked_;
  DeviceValues values_;

  Actuator actuator_{{.cycle = cycle}, reference_model, {}, {}};
  decltype(&pitch_and_brake_law) law_ = pitch_and_brake_law;
  LawMemory memory_{};
  Actuation commanded_;
  bool is_switching_ = false;
  TurbineLogEntries log_;
  Cycle cycle_;
  Cycle released_;
  LockSet locks_;
};

}  // namespace tidal

// A real turbine's side in virtual time: the shipped law, the actuator and DeviceControl, in a
// closed loop with a model of a PLC and its rotor. Its overspeed switch trips only when a test
// says so, so that it hides no runaway.
#pragma once

#include <cmath>
#include <functional>

#include "core/actuator/device_control.hpp"
#include "core/control/shipped_laws.hpp"
#include "core/sensors/rotor_physics.hpp"
#include "plant/rotor.hpp"
#include "plant/sea.hpp"

namespace tidal {

// How a healthy PLC gives the five standard inputs and the second speed.
struct PlcTraits {
  const char* name = "ordinary";
  std::array<double, 5> step{0.001, 0.001, 0.01, 1, 10};
  std::array<Duration, 5> update{20ms, 20ms, 20ms, 20ms, 20ms};
  Duration poll = 10ms;  // an answer arrives as the next question is asked
  double flow_sign = 1;
  double flow_noise_m_s = 0;
  Duration stale_after = least_patience;
  // With these, the rotor is not the one of the ratings.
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

  double drive_rate = 1;  // the share of the rated pitch rate that its drive reaches

  Duration write_every = 10ms;  // the PLC gets a demand this often, and that much later
  Duration speed_filter{};
  double speed_noise_rad_s = 0;
  Duration second_update = 20ms;
  Duration second_filter{};
  double second_step = 0.001;
  double second_gain = 1;
  double second_ripple = 0;  // a share, at 1.5 Hz, as the drive train twists
  Ratings ratings{};         // as the site declares them

  [[nodiscard]] Ratings true_ratings() const {
    Ratings actual = ratings;
    actual.inertia_kg_m2 *= inertia_factor;
    actual.pitch_rate_deg_s *= drive_rate;
    return actual;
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
  void show_second(double value) {
    second_fault = [value](double) { return value; };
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
    actuator_ = Actuator{{.cycle = cycle}, traits_.ratings, latch(), {}, locks_};
    written.reset();
    for (int down = 0; down < 50; ++down) advance_plc();
  }

  [[nodiscard]] double measured(std::size_t input) const { return measured_.at(input); }
  [[nodiscard]] double measured_second() const { return measured_.back(); }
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
  double flow_factor = 1;
  bool is_link_down = false;
  bool do_disks_work = true;                            // the unit's
  std::array<std::function<double(double)>, 5> faults;  // from the last reading to the next
  std::function<double(double)> second_fault;
  bool has_switch_tripped = false;
  bool does_switch_stop_the_rotor = true;
  std::optional<Demand> written;  // nothing while the PLC is left alone
  double top_speed_rad_s = 0;
  double top_braked_rad_s = 0;  // at which the PLC was told to brake
  double added_torque_nm = 0;   // the most by which it was told more than the actuator demanded

 private:
  [[nodiscard]] SignalSet signals() const {
    SignalSet all = standard_signals(traits_.ratings);
    for (std::size_t index = 0; InputSignal & input : all.inputs) {
      input.update = traits_.update.at(index++);
      input.stale_after = std::max({traits_.stale_after, 3 * input.update, 3 * traits_.poll});
      input.stuck_after = std::max(input.stuck_after, 3 * input.update);
    }
    all.inputs[standard_input::rotor_speed].step = traits_.step[standard_input::rotor_speed];
    all.inputs[standard_input::rotor_speed].filter = traits_.speed_filter;
    all.second_speed.update = traits_.second_update;
    all.second_speed.filter = traits_.second_filter;
    all.second_speed.step = traits_.second_step;
    all.overspeed_switch.stale_after = std::max(traits_.stale_after, 3 * traits_.poll);
    all.second_speed.stale_after =
        std::max(all.overspeed_switch.stale_after, 3 * traits_.second_update);
    return all;
  }

  void step() {
    advance_plc();
    control.observe(values_);
    written.reset();
    control.permit_test(actuator_.test_permit(cycle_));
    const Demand demand = actuator_.demand(control.speed_rad_s());
    if (const auto outputs = control.advance(cycle, demand)) {
      written = Demand{(*outputs)[0] / 1e3, 1.0 * (*outputs)[1], (*outputs)[2] != 0};
      added_torque_nm = std::max(added_torque_nm, written->torque_nm - std::ceil(demand.torque_nm));
      if (written->brake) top_braked_rad_s = std::max(top_braked_rad_s, rotor.speed_rad_s());
    }
    cycle_ = cycle_ + 1;
    actuator_.check_overspeed(control.speed_rad_s(), cycle_, log_);
    actuator_.open(cycle_, true, log_);
    LawInput input{control.sensors(), setpoints, latch().is_set(), cycle, traits_.ratings};
    if (std::exchange(is_switching_, false)) input.handover = commanded_;
    commanded_ = law_(memory_, input);
    actuator_.check_sensors(control.instruments().alarm(), cycle_, log_);
    last_test_ = std::max(last_test_, control.instruments().last_test());
    const Command command{.cycle = cycle_,
                          .actuation = commanded_,
                          .generation = Cycle{1},
                          .released_stop = released_,
                          .locks = locks_,
                          .stop = !setpoints.run,
                          .is_run_saved = do_disks_work,
                          .last_test = last_test_};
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

  // What the PLC's drives go by in this cycle.
  Demand obeyed() {
    std::optional<Demand> taken = written;
    if (traits_.write_every > cycle) {
      if (now_ % traits_.write_every == 0ns) arrived_ = std::exchange(on_its_way_, written);
      taken = arrived_;
    }
    if (has_switch_tripped && does_switch_stop_the_rotor) taken.reset();
    const bool is_slow = rotor.speed_rad_s() < Ratings::braking_speed_rad_s;
    Demand demand = taken.value_or(is_slow ? Demand{} : Demand{90, rotor.torque_nm(), false});
    demand.pitch_deg = std::min(demand.pitch_deg, traits_.end_stop_deg);
    if (std::fabs(demand.pitch_deg - rotor.pitch_deg()) < traits_.dead_band_deg)
      demand.pitch_deg = rotor.pitch_deg();
    return demand;
  }

  double filtered_speed(std::size_t sensor, Duration filter) {
    return filtered_rad_s_.at(sensor) = std::lerp(filtered_rad_s_.at(sensor), rotor.speed_rad_s(),
                                                  in_s(cycle) / in_s(cycle + filter));
  }

  void measure() {
    const auto noise = [&](double size) { return size * noise_.between(-1.0, 1.0); };
    const std::array truth{
        traits_.flow_sign * metered_m_s_.value_or(0) + noise(traits_.flow_noise_m_s),
        filtered_speed(0, traits_.speed_filter) + noise(traits_.speed_noise_rad_s),
        rotor.pitch_deg() + traits_.pitch_zero_deg, rotor.torque_nm(), rotor.power_w() - 2'000};
    const auto take = [&](double& reading, const auto& fault, double sound, double step) {
      reading = std::round((fault ? fault(reading) : sound) / step) * step;
    };
    for (std::size_t input = 0; input < truth.size(); ++input) {
      if (now_ % traits_.update[input] != 0ns) continue;
      take(measured_[input], faults[input], truth[input] * traits_.gain[input],
           traits_.step[input]);
    }
    const double twist = 1 + traits_.second_ripple * std::sin(3 * std::numbers::pi * in_s(now_));
    const double second = filtered_speed(1, traits_.second_filter) * traits_.second_gain * twist;
    if (now_ % traits_.second_update == 0ns) {
      take(measured_.back(), second_fault, second, traits_.second_step);
    }
  }

  void answer_poll() {
    values_.read_took = traits_.poll;
    values_.write_took = written ? traits_.write_every : 0ns;
    for (std::size_t channel = 0; channel < asked_.size(); ++channel) {
      values_.channels[channel].age += cycle;
      if (is_link_down || now_ % traits_.poll != 0ns) continue;
      const double closed = has_switch_tripped ? 0 : 1;
      const double value = channel < measured_.size() ? measured_[channel] : closed;
      values_.channels[channel] = {asked_[channel].value_or(value), traits_.poll};
      asked_[channel] = value;
    }
  }

  void advance_plc() {
    if (is_link_down) {
      written.reset();
      asked_ = {};
    }
    rotor.obey(obeyed());
    sea_.advance(in_s(cycle));
    const double flow_m_s = sea_.flow_m_s() * flow_factor;
    rotor.advance(in_s(cycle), flow_m_s * share_of_flow(flow_m_s));
    meter_flow();
    top_speed_rad_s = std::max(top_speed_rad_s, rotor.speed_rad_s());
    measure();
    answer_poll();
    now_ += cycle;
  }

  Sea sea_;
  Sea sea_at_meter_;
  std::optional<double> metered_m_s_;
  Random noise_;
  Duration now_{};
  std::array<double, 2> filtered_rad_s_{};
  std::array<double, 6> measured_{};            // the standard inputs, and the second speed
  std::array<std::optional<double>, 7> asked_;  // and the switch
  std::optional<Demand> on_its_way_;
  std::optional<Demand> arrived_;
  DeviceValues values_;

  Actuator actuator_{{.cycle = cycle}, traits_.ratings, {}, {}};
  decltype(&pitch_and_brake_law) law_ = pitch_and_brake_law;
  LawMemory memory_{};
  Actuation commanded_;
  bool is_switching_ = false;
  TurbineLogEntries log_;
  Cycle cycle_;
  Cycle released_;
  TestNumber last_test_;
  LockSet locks_;
};

}  // namespace tidal

// A control law in a closed loop with the turbine model, through the real actuator but without
// replicas or a network. Tests and the trial of a new law use it.
#pragma once

#include "core/actuator/actuator.hpp"
#include "core/control/shipped_laws.hpp"
#include "plant/simulated_turbine.hpp"

namespace tidal {

class ClosedLoop {
 public:
  explicit ClosedLoop(const SeaState& sea, Duration cycle = 10ms, Duration ride_through = 0ns,
                      const Ratings& ratings = {}, const SignalTable& signals = {})
      : model(sea, 0, ratings, signals),
        setpoints(unlimited(ratings)),
        signals_(signals),
        cycle_length_(cycle),
        actuator_({.cycle = cycle, .ride_through = ride_through}, ratings, {}, {}) {}

  // One cycle with a majority command. During a stop the law still runs, and the actuator ignores
  // it.
  void step() { step(law); }
  void step(auto&& control) {
    const Sensors sensors = open();
    const bool latched = latch().is_set();
    LawInput input{sensors, setpoints, latched, elapsed_, rotor().ratings()};
    input.signals = {&signals_, &model.instruments().measurements()};
    actuation = control(memory, input);
    elapsed_ = 0ns;
    const Command command{.cycle = cycle_,
                          .actuation = actuation,
                          .generation = Cycle{1},
                          .released_stop = released_};
    for (ReplicaIndex voter = 0; voter < 2; ++voter) {
      actuator_.receive(Ballot{command, Epoch{1}}, {voter, cycle_}, log_);
    }
    close();
  }

  // One cycle without a command.
  void miss() {
    open();
    close();
  }

  // Time that passes for the model while the turbine node is stalled.
  void sleep(Duration span) {
    for (; span > 0ns; span -= cycle_length_) advance_model();
  }

  void run_for(Duration span) {
    for (; span > 0ns; span -= cycle_length_) step();
  }

  // The watchdog must have been armed by a step.
  void stop_safely() {
    while (!latch().is_set()) miss();
  }
  void release_stop() { released_ = latch().since; }

  [[nodiscard]] Latch latch() const { return actuator_.feedback().latch; }
  [[nodiscard]] const Rotor& rotor() const { return model.rotor(); }

  TurbineModel model;
  Law law = pitch_and_brake_law;
  Setpoints setpoints;
  LawMemory memory{};
  Actuation actuation;
  double top_speed_rad_s = 0;

 private:
  Sensors open() {
    cycle_ = cycle_ + 1;
    actuator_.open(cycle_, true, log_);
    const Sensors sensors = model.read_sensors();
    actuator_.check_sensors(model.instruments().alarm(), cycle_, log_);
    return sensors;
  }

  void close() {
    actuator_.close(log_);
    log_.clear();
    advance_model();
  }

  void advance_model() {
    model.advance(cycle_length_, actuator_.demand(rotor().speed_rad_s()));
    actuator_.check_overspeed(rotor().speed_rad_s(), cycle_ + 1, log_);
    elapsed_ += cycle_length_;
    top_speed_rad_s = std::max(top_speed_rad_s, rotor().speed_rad_s());
  }

  SignalTable signals_;
  Duration cycle_length_;
  Actuator actuator_;
  TurbineLogEntries log_;
  Cycle cycle_;
  Cycle released_;
  Duration elapsed_{};
};

}  // namespace tidal

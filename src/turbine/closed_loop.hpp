// A law steering the simulated machine through its actuator, with no network between.
#pragma once

#include "core/control/shipped_laws.hpp"
#include "turbine/actuator.hpp"
#include "turbine/machine.hpp"

namespace tidal {

class ClosedLoop {
 public:
  explicit ClosedLoop(const SeaState& sea, Duration cycle = 10ms, Duration ride_through = 0ns,
                      const Ratings& ratings = {})
      : machine(sea, 0, ratings),
        setpoints(unlimited(ratings)),
        cycle_length_(cycle),
        actuator_({.cycle = cycle, .ride_through = ride_through}, ratings, {}, {}) {}

  // One cycle with its command. While a stop is latched the law runs on, unheard.
  void step() { step(law); }
  void step(auto&& steer) {
    const Sensors sensors = open();
    const bool latched = latch().is_set();
    actuation = steer(memory, LawInput{sensors, setpoints, latched, elapsed_, rotor().ratings()});
    elapsed_ = 0ns;
    const Command command{.cycle = cycle_,
                          .actuation = actuation,
                          .generation = Cycle{1},
                          .released_stop = released_};
    actuator_.judge(MajorityCommand{.command = command, .cosigner = 1}, {.cycle = cycle_}, notes_);
    close();
  }

  // One cycle that nobody decides.
  void miss() {
    open();
    close();
  }

  // Cycles that the plant sleeps through.
  void sleep(Duration span) {
    for (; span > 0ns; span -= cycle_length_) move();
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
  [[nodiscard]] const Rotor& rotor() const { return machine.rotor(); }

  Machine machine;
  Law law = pitch_and_brake_law;
  Setpoints setpoints;
  LawMemory memory{};
  Actuation actuation;
  double top_speed_rad_s = 0;

 private:
  Sensors open() {
    cycle_ = cycle_ + 1;
    actuator_.open(cycle_, true, notes_);
    return machine.read_sensors();
  }

  void close() {
    actuator_.close(notes_);
    notes_.clear();
    move();
  }

  void move() {
    machine.advance(cycle_length_, actuator_.demand(rotor().speed_rad_s()));
    actuator_.watch_speed(rotor().speed_rad_s(), cycle_ + 1, notes_);
    elapsed_ += cycle_length_;
    top_speed_rad_s = std::max(top_speed_rad_s, rotor().speed_rad_s());
  }

  Duration cycle_length_;
  Actuator actuator_;
  TurbineLogEntries notes_;
  Cycle cycle_;
  Cycle released_;
  Duration elapsed_{};
};

}  // namespace tidal

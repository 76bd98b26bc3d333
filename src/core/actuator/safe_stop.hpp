// The latch that holds a safe stop, and the two ways to release it.
//
// Restart. An operator releases any stop, through a command that names the stop's first cycle.
//
// Ride-through. Feathering takes nine seconds, and its first half second does no harm. So a stop
// whose only cause is the loss of the majority starts out recoverable, and is released when the
// majority returns. The law has tracked the stopping rotor meanwhile, so the transfer is bumpless.
//
// A stop becomes unrecoverable when it has lasted too long, when anything trips, when the unit
// returns from a cold start without the law's memory, when the turbine restarts, or when the budget
// runs out. The budget is a token bucket. It spares the pitch drive, and makes an operator look at
// a site that keeps stalling.
//
// The turbine saves its latch, but its disk can fail. So the unit saves a copy, and each command
// carries that until an operator has released it. Until the unit has that copy, any replica that
// saw the stop offers it back (core/unit/latch_monitor.hpp). That replica may have been away
// since, so the turbine also saves the last release, and declines any offer that is no later.
#pragma once

#include "core/actuator/log_entries.hpp"
#include "core/schedule/tdma.hpp"

namespace tidal {

class SafeStopLatch {
 public:
  // A ride-through costs its duration, plus a fixed amount for reversing the pitch drive. The
  // budget refills in a minute. journal/ride-through.md has the loads on the rotor.
  static constexpr Duration budget = 10s;
  static constexpr Duration reversal_cost = 200ms;
  static constexpr Duration refill_time = 60s;

  SafeStopLatch(const Timing& timing, Latch saved, Cycle last_release)
      : timing_(timing), latch_{saved.since, saved.cause}, released_(last_release) {}

  [[nodiscard]] const Latch& latch() const { return latch_; }
  [[nodiscard]] Cycle last_release() const { return released_; }
  [[nodiscard]] std::uint32_t ride_throughs() const { return ride_throughs_; }

  // Call this first at each wake, with the time since the last.
  void pass_time(Duration passed);
  // Call this for each cycle that is opened.
  void open(Cycle cycle, TurbineLogEntries& log);
  // And this for each cycle's length in which none may be. A stop ages then too.
  void pass_unopened(Cycle next, TurbineLogEntries& log);

  // Begins a stop for lack of a majority or of commands.
  void begin(Cycle cycle, StopCause cause, TurbineLogEntries& log);

  // Begins an unrecoverable stop. During a stop with another cause it begins a new one, so that a
  // restart that is already on its way does not release it.
  void trip(Cycle cycle, Trip trip, TurbineLogEntries& log);

  // Takes back a stop that one replica remembers, unless a majority has shown it released.
  void recover(Cycle cycle, const LatchedStop& lost, TurbineLogEntries& log);

  // Call one of these two in each cycle. `permits` returns whether the majority's command may be
  // obeyed, and if so releases any stop.
  bool permits(const Command& command, TurbineLogEntries& log);
  void miss_majority() { majority_cycles_ = 0; }

 private:
  void grow_older(Cycle cycle, TurbineLogEntries& log);
  [[nodiscard]] Duration cost_by(Cycle cycle) const;
  void take_back(Cycle cycle, const LatchedStop& copy, TurbineLogEntries& log);
  void set(Cycle cycle, Latch latch, TurbineLogEntries& log);

  Timing timing_;
  Latch latch_;
  Cycle generation_;         // of the last command that was permitted
  Cycle released_;           // the newest stop that a majority's command has named as released
  int majority_cycles_ = 0;  // consecutive, during this stop
  Duration lasted_{};        // from the beginning of this stop to the last wake
  Cycle last_opened_;
  Duration budget_left_ = budget;
  std::uint32_t ride_throughs_ = 0;
};

}  // namespace tidal

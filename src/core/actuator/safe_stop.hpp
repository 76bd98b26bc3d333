// The latch that holds a safe stop, and the three ways to release it.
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
// Automatic restart. At a site with a RestartRules, a stop is *harmless* while all that has
// happened in it is a loss of control, or an alarm of the class `stop`. The unit may then grant its
// end (core/unit/automatic_restart.hpp). Any trip, a cold start, a restart of the turbine or the
// unit's refusal takes that away, and nothing gives it back.
//
// The latch has no home but the turbine. proof.hpp says how it survives a restart.
#pragma once

#include "core/actuator/log_entries.hpp"
#include "core/schedule/tdma.hpp"
#include "core/sensors/sensor_monitor.hpp"

namespace tidal {

class SafeStopLatch {
 public:
  // A ride-through costs its duration, plus a fixed amount for reversing the pitch drive. The
  // budget refills in a minute. journal/ride-through.md has the loads on the rotor.
  static constexpr Duration budget = 10s;
  static constexpr Duration reversal_cost = 200ms;
  static constexpr Duration refill_time = 60s;

  SafeStopLatch(const Timing& timing, Latch saved)
      : timing_(timing), latch_{saved.since, saved.cause, false, saved.reason} {}

  [[nodiscard]] const Latch& latch() const { return latch_; }
  [[nodiscard]] std::uint32_t ride_throughs() const { return ride_throughs_; }

  // Call this first at each wake, with the time since the last.
  void pass_time(Duration passed);
  // Call this for each cycle that is opened.
  void open(Cycle cycle, TurbineLogEntries& log);
  // And this for each cycle's length in which none may be. A stop ages then too.
  void pass_unopened(Cycle next, TurbineLogEntries& log);

  // Begins a stop for lack of a majority or of commands.
  void begin(Cycle cycle, StopCause cause, TurbineLogEntries& log);

  // Begins an unrecoverable stop. During a stop with a milder cause it begins a new one, so that a
  // restart that is already on its way does not release it.
  void trip(Cycle cycle, Trip trip, TurbineLogEntries& log);
  void trip(Cycle cycle, const std::optional<SensorAlarm>& alarm, TurbineLogEntries& log);

  // The turbine may have lost a stop in a restart. One that it found stays, with its cause, unless
  // that is an old one which `command` would release, or it could be ridden through.
  void latch_unproven(const Command& command, TurbineLogEntries& log);

  // For the first pair after an outage. A restart that it brings was ordered before that outage, in
  // which the unit could take no stop or lock. So the stop gets a new name, and needs a new
  // restart.
  void outlast_restart(const Command& command, TurbineLogEntries& log);

  // Call one of these two in each cycle. `permits` returns whether the majority's command may be
  // obeyed, and if so releases any stop. The unit's own grant counts only if the turbine
  // `is_clear`.
  bool permits(const Command& command, bool is_clear, TurbineLogEntries& log);
  void miss_majority() { majority_cycles_ = 0; }

 private:
  [[nodiscard]] bool would_be_harmless() const;
  void require_a_person(Cycle cycle, TurbineLogEntries& log);
  bool rides_through(const Command& command, TurbineLogEntries& log);
  void end_ride_through(Cycle cycle, TurbineLogEntries& log);
  void grow_older(Cycle cycle, TurbineLogEntries& log);
  [[nodiscard]] Duration cost_by(Cycle cycle) const;
  void set(Cycle cycle, Latch latch, TurbineLogEntries& log);

  Timing timing_;
  Latch latch_;
  Cycle generation_;         // of the last command that was permitted
  int majority_cycles_ = 0;  // consecutive, during this stop
  Duration lasted_{};        // from the beginning of this stop to the last wake
  Cycle last_opened_;
  Duration budget_left_ = budget;
  std::uint32_t ride_throughs_ = 0;
};

}  // namespace tidal

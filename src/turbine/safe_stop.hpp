// Holds a safe stop, and knows the two ways out of one.
//
// An operator's restart releases any stop, by a command that names it. But feathering takes nine
// seconds, and the first half second does no harm. So a stop that only a lost majority caused is
// at first recoverable: the majority releases it by coming back. That is ride-through. The law has
// been following the stopping machine meanwhile, so it takes over without a bump.
//
// A stop ceases to be recoverable when it has lasted too long, when anything trips, when the unit
// comes back without the law's memory, when the turbine restarts, or when the budget runs out. The
// budget spares the pitch drive, and makes a person look at a site that keeps stalling.
#pragma once

#include "core/schedule/timing.hpp"
#include "turbine/notes.hpp"

namespace tidal {

class SafeStopLatch {
 public:
  // A ride-through costs as long as it lasts, and a fixed amount for reversing the pitch drive. The
  // whole budget is earned back in a minute. journal/ride-through.md has the rotor's side of it.
  static constexpr Duration budget = 10s;
  static constexpr Duration reversal_cost = 200ms;
  static constexpr Duration refill_time = 60s;

  SafeStopLatch(const Timing& timing, Latch saved)
      : timing_(timing), latch_{saved.since, saved.cause} {}

  [[nodiscard]] const Latch& latch() const { return latch_; }
  [[nodiscard]] std::uint32_t ride_throughs() const { return ride_throughs_; }

  // For each cycle that is opened.
  void advance_to(Cycle cycle, TurbineLogEntries& notes);

  // For lack of a majority or of commands.
  void begin(Cycle cycle, StopCause cause, TurbineLogEntries& notes);

  // A trip during some other stop begins a new one, which no earlier restart names.
  void trip(Cycle cycle, Trip trip, TurbineLogEntries& notes);

  // Each cycle has one call of either. The first says whether the majority's command may be obeyed,
  // and releases the stop if so.
  bool lets_pass(const Command& command, TurbineLogEntries& notes);
  void miss_majority() { majority_cycles_ = 0; }

 private:
  [[nodiscard]] Duration cost_by(Cycle cycle) const;
  void set(Cycle cycle, Latch latch, TurbineLogEntries& notes);

  Timing timing_;
  Latch latch_;
  Cycle generation_;         // of the last command that passed
  int majority_cycles_ = 0;  // in a row, during this stop
  Cycle turned_to_;
  Duration left_ = budget;
  std::uint32_t ride_throughs_ = 0;
};

}  // namespace tidal

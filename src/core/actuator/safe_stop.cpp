#include "core/actuator/safe_stop.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

StopCause cause_of(SensorRule rule) {
  switch (rule) {
    case SensorRule::reported:
    case SensorRule::unwritable:
    case SensorRule::slow: return StopCause::turbine_fault;
    case SensorRule::untested: return StopCause::untested;
    default: return StopCause::bad_sensor;
  }
}

}  // namespace

// Cycle numbers stand still while a turbine waits, and go back with its replicas' time. So a stop
// is timed by the oscillator as well, and the greater age counts. A clock that jumps can then latch
// a stop early, but never release it late.
void SafeStopLatch::pass_time(Duration passed) {
  if (latch_.recoverable) lasted_ += passed;
}

void SafeStopLatch::open(Cycle cycle, TurbineLogEntries& log) {
  const std::int64_t passed = cycle - std::exchange(last_opened_, cycle);
  const Duration earned = timing_.cycle * std::min(passed, refill_time / timing_.cycle);
  budget_left_ = std::min(budget_left_ + earned / (refill_time / budget), budget);
  grow_older(cycle, log);
}

void SafeStopLatch::pass_unopened(Cycle next, TurbineLogEntries& log) { grow_older(next, log); }

void SafeStopLatch::grow_older(Cycle cycle, TurbineLogEntries& log) {
  if (!latch_.recoverable) return;
  const bool too_old =
      cycle - latch_.since > timing_.ride_through / timing_.cycle || lasted_ > timing_.ride_through;
  if (too_old || cost_by(cycle) > budget_left_) set(cycle, {latch_.since, latch_.cause}, log);
}

void SafeStopLatch::begin(Cycle cycle, StopCause cause, TurbineLogEntries& log) {
  if (latch_.is_set()) return;
  lasted_ = 0ns;
  set(cycle, {cycle, cause, timing_.ride_through > 0ns && generation_ != Cycle{}}, log);
}

void SafeStopLatch::trip(Cycle cycle, Trip trip, TurbineLogEntries& log) {
  if (trip == Trip::none || is_trip(latch_.cause)) return;
  const StopCause cause = trip == Trip::overspeed    ? StopCause::overspeed
                          : trip == Trip::bad_sensor ? StopCause::bad_sensor
                                                     : StopCause::faulty_law;
  set(cycle, {cycle, cause}, log);
}

void SafeStopLatch::trip(Cycle cycle, StopReason reason, TurbineLogEntries& log) {
  if (reason.rule == SensorRule::none || is_trip(latch_.cause)) return;
  set(cycle, {cycle, cause_of(reason.rule), false, reason}, log);
}

bool SafeStopLatch::permits(const Command& command, TurbineLogEntries& log) {
  const Cycle cycle = command.cycle;
  if (latch_.is_set() && command.released_stop != latch_.since) {
    trip(cycle, command.actuation.trip, log);
    // A release takes effect only when this cycle ends, which is at most a cycle after the wake.
    const bool is_due = latch_.recoverable && ++majority_cycles_ >= limits::cycles_to_release;
    const bool too_late = is_due && lasted_ + timing_.cycle > timing_.ride_through;
    if (latch_.recoverable && (too_late || command.generation != generation_)) {
      set(cycle, {latch_.since, latch_.cause}, log);
    }
    if (!latch_.recoverable || !is_due) return false;
    budget_left_ -= cost_by(cycle);
    ++ride_throughs_;
  }
  if (latch_.is_set()) set(cycle, {}, log);
  generation_ = command.generation;
  return true;
}

void SafeStopLatch::latch_unproven(const Command& command, TurbineLogEntries& log) {
  if (latch_.needs_restart() && latch_.since != command.released_stop) return;
  set(command.cycle, {command.cycle, StopCause::unproven}, log);
}

void SafeStopLatch::outlast_restart(const Command& command, TurbineLogEntries& log) {
  if (!latch_.needs_restart() || latch_.since != command.released_stop) return;
  set(command.cycle, {command.cycle, latch_.cause, false, latch_.reason}, log);
}

Duration SafeStopLatch::cost_by(Cycle cycle) const {
  return reversal_cost + std::max(timing_.cycle * (cycle - latch_.since), lasted_);
}

void SafeStopLatch::set(Cycle cycle, Latch latch, TurbineLogEntries& log) {
  latch_ = latch;
  majority_cycles_ = 0;
  log.emplace_back(LatchChanged{cycle, latch});
}

}  // namespace tidal

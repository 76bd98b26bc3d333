#include "core/actuator/safe_stop.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

StopCause cause_of(SensorRule rule) {
  switch (rule) {
    case SensorRule::reported:
    case SensorRule::too_high:
    case SensorRule::too_low:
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
  if (too_old || cost_by(cycle) > budget_left_) end_ride_through(cycle, log);
}

void SafeStopLatch::end_ride_through(Cycle cycle, TurbineLogEntries& log) {
  set(cycle, {.since = latch_.since, .cause = latch_.cause, .is_harmless = latch_.is_harmless},
      log);
}

// A turbine that has obeyed nothing since it started knows too little of what came before.
bool SafeStopLatch::would_be_harmless() const {
  return timing_.restart && generation_ != Cycle{} && (!latch_.is_set() || latch_.is_harmless);
}

void SafeStopLatch::require_a_person(Cycle cycle, TurbineLogEntries& log) {
  if (latch_.recoverable || latch_.is_harmless)
    set(cycle, {latch_.since, latch_.cause, false, latch_.reason}, log);
}

void SafeStopLatch::begin(Cycle cycle, StopCause cause, TurbineLogEntries& log) {
  if (latch_.is_set()) return;
  lasted_ = 0ns;
  const bool is_recoverable = timing_.ride_through > 0ns && generation_ != Cycle{};
  set(cycle, {cycle, cause, is_recoverable, {}, would_be_harmless()}, log);
}

void SafeStopLatch::trip(Cycle cycle, Trip trip, TurbineLogEntries& log) {
  if (trip == Trip::none || (is_trip(latch_.cause) && !latch_.is_harmless)) return;
  const StopCause cause = trip == Trip::overspeed    ? StopCause::overspeed
                          : trip == Trip::bad_sensor ? StopCause::bad_sensor
                                                     : StopCause::faulty_law;
  set(cycle, {cycle, cause}, log);
}

void SafeStopLatch::trip(Cycle cycle, const std::optional<SensorAlarm>& alarm,
                         TurbineLogEntries& log) {
  if (!alarm) return;
  const bool is_harmless = alarm->stop_class == StopClass::stop && would_be_harmless();
  if (is_trip(latch_.cause) && is_harmless == latch_.is_harmless) return;
  set(cycle, {cycle, cause_of(alarm->rule), false, alarm->reason(), is_harmless}, log);
}

bool SafeStopLatch::permits(const Command& command, bool is_clear, TurbineLogEntries& log) {
  const Cycle cycle = command.cycle;
  if (latch_.is_set() && command.released_stop != latch_.since) {
    trip(cycle, command.actuation.trip, log);
    const bool is_judged = command.restart.stop == latch_.since;
    if (command.generation != generation_ || (is_judged && !command.restart.is_granted))
      require_a_person(cycle, log);
    const bool is_granted = is_judged && latch_.is_harmless && is_clear;
    if (!is_granted && !rides_through(command, log)) return false;
  }
  if (latch_.is_set()) set(cycle, {}, log);
  generation_ = command.generation;
  return true;
}

bool SafeStopLatch::rides_through(const Command& command, TurbineLogEntries& log) {
  if (!latch_.recoverable || ++majority_cycles_ < limits::cycles_to_release) return false;
  // A release takes effect only when this cycle ends, which is at most a cycle after the wake.
  if (lasted_ + timing_.cycle > timing_.ride_through) {
    end_ride_through(command.cycle, log);
    return false;
  }
  budget_left_ -= cost_by(command.cycle);
  ++ride_throughs_;
  return true;
}

void SafeStopLatch::latch_unproven(const Command& command, TurbineLogEntries& log) {
  if (latch_.needs_restart() && latch_.since != command.released_stop)
    return require_a_person(command.cycle, log);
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

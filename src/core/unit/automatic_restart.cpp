#include "core/unit/automatic_restart.hpp"

#include <algorithm>

#include "core/unit/in_force.hpp"

namespace tidal {
namespace {

using enum RestartWait::RestartStage;

constexpr Duration day = 24h;

// A unit still serves steadily if it misses no more cycles in a row than this.
constexpr std::int64_t tolerated_gap_cycles = 2;

void forget_restarts_before(SetpointState& state, Cycle now, std::int64_t age_cycles) {
  state.counted_restarts.erase_if([&](Cycle each) { return now - each > age_cycles; });
}

bool is_wanted_to_run(const GroundState& state, const LogEntry& entry) {
  const SetpointState& newest = state.setpoint_state;
  return newest.in_force.setpoints.run && orders_in_force(state).setpoints.run &&
         !newest.locks.is_locked() && !entry.locks.is_locked() && !is_hold_in_force(state);
}

bool is_quiet(const GroundState& state, const LogEntry& entry) {
  return !entry.harmless.has_alarm && entry.sensors.suspect == 0 &&
         is_wanted_to_run(state, entry) && state.setpoint_state.turbine_run.id != refuted_run;
}

// A generation's id is random, and differs from unit to unit.
std::int64_t cycles_to_wait(const GroundState& state, const RestartRules& policy,
                            Duration cycle_length) {
  const auto drawn = static_cast<std::int64_t>(state.setpoint_state.generation_id);
  return (policy.after + cycle_length - 1ns) / cycle_length +
         drawn % (policy.stagger / cycle_length + 1);
}

bool has_turbine_taken_grant(const GroundState& state, const LogEntry& entry) {
  return state.restart.stage == granted && state.place != Place{1} &&
         entry.stop == StopCause::none &&
         orders_in_force(state).released_stop != state.restart.stop;
}

bool wait_for_quiet(GroundState& state, const LogEntry& entry, Cycle previous,
                    const RestartRules& policy, Duration cycle_length) {
  RestartWait& wait = state.restart;
  auto& restarts = state.setpoint_state.counted_restarts;
  if (wait.stage == waiting && std::ssize(restarts) >= policy.per_day) wait.stage = refused;
  if (wait.stage == refused) return false;

  if (entry.poll.obeyed && state.place != Place{1}) wait.last_pair = previous;
  const bool is_steady = entry.cycle - wait.last_pair <= tolerated_gap_cycles + 1;
  if (!is_steady || !is_quiet(state, entry)) wait.quiet_since = entry.cycle;
  const bool is_due = entry.cycle - wait.quiet_since >= cycles_to_wait(state, policy, cycle_length);

  if (wait.stage == waiting) {
    if (!is_due) return false;
    restarts.push_back(entry.cycle);
    wait.stage = counted;
    return true;
  }
  // It may be hours until the grant is taken, and the restart counts from then.
  if (!restarts.empty()) restarts[restarts.size() - 1] = entry.cycle;
  wait.stage = is_due && state.is_run_saved ? granted : counted;
  return false;
}

}  // namespace

bool follow_harmless_stop(GroundState& state, const LogEntry& entry, Cycle previous,
                          const RestartRules& policy, Duration cycle_length) {
  SetpointState& saved = state.setpoint_state;
  const bool has_restarted = has_turbine_taken_grant(state, entry);
  if (has_restarted) {
    LastAutomaticRestart& last = saved.last_automatic_restart;
    last = {last.number + 1, previous, state.restart.cause};
  }
  forget_restarts_before(saved, entry.cycle, day / cycle_length);

  const Cycle stop = entry.harmless.since;
  if (stop == Cycle{}) {
    state.restart = {};
    return has_restarted;
  }
  if (stop != state.restart.stop) state.restart = {stop, entry.stop, entry.cycle};
  return wait_for_quiet(state, entry, previous, policy, cycle_length);
}

RestartVerdict restart_verdict(const GroundState& state) {
  const bool is_law_willing = state.law.fault == LawFault::none && !state.law.may_hold_stop &&
                              state.actuation.trip == Trip::none;
  if (state.restart.stage == granted && is_law_willing) return {state.restart.stop, true};
  return state.restart.stage == refused ? RestartVerdict{state.restart.stop} : RestartVerdict{};
}

void spend_restarts(SetpointState& state, Cycle now) {
  state.counted_restarts.clear();
  while (!state.counted_restarts.full()) state.counted_restarts.push_back(now);
}

// A disk keeps a restart until its next write, which may be long after that restart's day.
void redate_restarts(SetpointState& state, Cycle now, Duration cycle_length) {
  forget_restarts_before(state, now, 2 * day / cycle_length);
  std::ranges::fill(state.counted_restarts, now);
}

}  // namespace tidal

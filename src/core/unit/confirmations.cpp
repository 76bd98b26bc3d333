#include "core/unit/confirmations.hpp"

#include "core/unit/in_force.hpp"

namespace tidal {
namespace {

// A turbine whose disk fails runs on, past the cycle from which that disk would have it resume
// after a power cut. So its replicas keep such a cycle for it, the ceiling, and renew it every half
// hour.
void keep_unused_cycles(SetpointPersister& persister, bool is_turbine_disk_failing,
                        Duration cycle_length) {
  const std::int64_t half_hour = 30min / cycle_length;
  const Cycle due = persister.cycle() + half_hour;
  if (is_turbine_disk_failing && persister.ceiling() < due)
    persister.raise_ceiling(due + half_hour);
  persister.reserve_cycles(persister.cycle(), cycle_length);
}

}  // namespace

bool ConfirmedStates::take(const StateMachine& machine, const Poll& poll,
                           bool is_turbine_disk_failing, Duration cycle_length,
                           SetpointPersister& persister) {
  const GroundState& state = machine.state();
  if (state.place <= (state.run == run_ ? place_ : Place{})) return false;
  if (state.run == admitted_in_ && state.place < admitted_at_) return false;
  run_ = state.run;
  place_ = state.place;

  const SetpointState& setpoints = state.setpoint_state;
  if (state.cycle <= persister.cycle())
    persister.forget_cycles();  // the unit has given that history up
  persister.persist(setpoints, state.cycle, machine.requests());
  persister.forget_keyed_stops(cycle_length);
  keep_unused_cycles(persister, is_turbine_disk_failing, cycle_length);

  if (!first_ || first_->generation != setpoints.version.generation) first_ = setpoints.version;
  last_ = {state.cycle,      poll.obeyed.value_or(Pair{}).epoch,
           machine.digest(), state.membership,
           state.actuation,  state.law,
           state.allowance,  state.move};
  last_.membership.leader = owner_of(last_.epoch);
  return true;
}

void ConfirmedStates::record(const GroundState& state, const Poll& poll, ReplicaIndex self,
                             Version saved, ReplicaLog& log) {
  const bool is_present =
      poll.turnout[self].conduct == Conduct::matched || state.membership.members[self].matched;
  const bool reintegrated = is_present && has_caught_up(saved);
  if (reintegrated && !is_reintegrated_)
    log.emplace_back(Event{state.cycle, EventKind::reintegrated, self});
  is_reintegrated_ = reintegrated;
  log.emplace_back(Decided{.cycle = state.cycle,
                           .epoch = last_.epoch,
                           .hash = state.lineage,
                           .revision = revision_in_force(state),
                           .reintegrated = reintegrated,
                           .restarts = state.setpoint_state.restarts,
                           .digest = last_.digest});
}

}  // namespace tidal

#include "core/unit/learner.hpp"

#include <utility>

namespace tidal {

bool Learner::learn(ReplicaContext& replica, const Proposal& proposal) {
  if (!replica.agreement.is_decided()) return false;
  const auto& [epoch, state, hash] = replica.agreement.accepted();
  SetpointPersister& persister = replica.persister;
  if (state.cycle <= persister.cycle()) return false;

  const SetpointState& setpoints = state.setpoint_state;
  static constexpr Requests unknown;
  const bool has_inputs = proposal.hash == hash && proposal.inputs;
  persister.persist(setpoints, state.cycle, has_inputs ? proposal.inputs->requests : unknown);

  const ReplicaIndex self = replica.self.index;
  log_admission(replica, state.cycle);
  if (!admitted_at_) admitted_at_ = setpoints.version;
  const bool reintegrated =
      state.membership.members[self].present && persister.saved() >= *admitted_at_;
  if (reintegrated && !is_reintegrated_) replica.log_event(EventKind::reintegrated);
  is_reintegrated_ = reintegrated;

  last_decided_ = {.cycle = state.cycle,
                   .epoch = epoch,
                   .hash = hash,
                   .membership = state.membership,
                   .actuation = state.actuation,
                   .law = state.law.fingerprint,
                   .law_fault = state.law.fault};
  replica.log.push_back(Decided{.cycle = state.cycle,
                                .epoch = epoch,
                                .hash = hash,
                                .revision = setpoints.revision_in_force(),
                                .reintegrated = reintegrated,
                                .restarts = {setpoints.counted_restarts()}});
  return true;
}

void Learner::log_admission(ReplicaContext& replica, Cycle cycle) {
  if (std::exchange(is_admitted_, true)) return;
  replica.log.push_back(Event{cycle, EventKind::admitted, replica.self.index});
}

}  // namespace tidal

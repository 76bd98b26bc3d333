#include "core/unit/step_log.hpp"

#include "core/unit/setpoint_state.hpp"

namespace tidal {

void StepLog::write(ReplicaLog& log, const GroundState& state, Hash digest,
                    const Requests& requests) const {
  const Hash step = state.lineage;
  const SetpointState& after = state.setpoint_state;
  const Revision revision = after.version.revision;
  const Orders& orders = orders_in_force(state);
  const bool begins_run = state.place == Place{1};
  log.emplace_back(Stepped{state.cycle, lineage_, step, revision_in_force(state), orders.setpoints,
                           digest, begins_run, state.epoch});

  const bool was_tried = state.law.fault != fault_ || orders.released_stop != released_stop_ ||
                         state.law.fingerprint != law_;
  if (state.law.fault != LawFault::none && was_tried)
    log.emplace_back(LawFailed{step, state.law.fault});
  for (std::int64_t back = revision - revision_; back > 0; --back) {
    const Receipt& receipt = *(after.receipts.end() - back);
    const Request* request = request_of(receipt, requests);
    const RequestId id = request != nullptr ? request->id : receipt.request;
    log.emplace_back(RevisionAssigned{step, id, revision + (1 - back), after.newest_start});
  }
  if (state.allowance && state.allowance != allowance_) {
    log.emplace_back(AllowanceGranted{step, *state.allowance, state.cycle});
  }
  if (is_held_ && !state.is_held()) log.emplace_back(HoldEnded{step, state.cycle});
  if (!is_held_ && state.is_held()) log.emplace_back(HoldBegan{step, state.cycle});
  // A base may have changed these two as well.
  if (begins_run || after.configuration != configuration_)
    log.emplace_back(Configured{step, after.configuration, state.membership.drain});
  if (begins_run || state.seated != seated_) log.emplace_back(Seated{step, state.seated});
}

void log_membership(ReplicaLog& log, const Membership& before, const GroundState& state) {
  const Membership& after = state.membership;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const bool is_present = after.members[index].present;
    if (is_present != before.members[index].present) {
      log.emplace_back(
          Event{state.cycle, is_present ? EventKind::present : EventKind::absent, index});
    }
    const bool is_drained = after.drain.subject() == index;
    if (is_drained != (before.drain.subject() == index)) {
      log.emplace_back(
          Event{state.cycle, is_drained ? EventKind::drained : EventKind::undrained, index});
    }
  }
}

}  // namespace tidal

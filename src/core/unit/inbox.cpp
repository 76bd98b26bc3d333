// What a replica does with each frame: files it for the next advance, keeping only the newest.
#include <algorithm>
#include <utility>

#include "core/base/overloaded.hpp"
#include "core/unit/replica.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {
namespace {

constexpr std::int64_t consent_cycles = 100;
constexpr std::int64_t order_cycles = 30;

bool is_replica(ReplicaIndex index) { return index < replicas_per_unit; }

bool is_well_formed(const Proposal& proposal, ReplicaIndex from) {
  if (owner_of(proposal.epoch) != from || !is_replica(proposal.base.membership.leader))
    return false;
  if (!proposal.inputs) return !is_initial(proposal.base);
  return proposal.inputs->proposer == from && cycle_of(proposal) > proposal.base.cycle;
}

// The epoch that a message would have its receiver believe in, if any.
Epoch epoch_in(const Message& message) {
  const Overloaded epoch_of{
      [](const Heartbeat& heartbeat) { return heartbeat.promised; },
      [](const Promise& promise) { return std::max(promise.epoch, promise.accepted_epoch); },
      [](const auto& other) {
        if constexpr (requires { other.epoch; }) return other.epoch;
        return Epoch{};
      }};
  return std::visit(epoch_of, message);
}

}  // namespace

// Another replica may be a cycle ahead of this one.
bool Replica::is_possible(Epoch epoch, Cycle now) const {
  return epoch < epoch_ceiling(std::max(now, sample_.cycle) + 1);
}

void Replica::receive(Bytes bytes, LocalTime arrived) {
  const Delivery* frame = endpoint_.open(bytes, arrived);
  if (endpoint_.assignment(self_.unit) != assignment_) follow_assignment();
  if (frame == nullptr || !is_assigned_) return;
  clock_.observe(*frame, arrived);

  const Cycle now = timetable_.cycle_at(clock_.estimate(arrived));
  if (frame->from.is_gateway()) {
    file_from_gateway(*frame, now);
  } else if (frame->from.is_turbine()) {
    file_from_turbine(*frame, arrived);
  } else if (frame->from.is_replica() && frame->from.unit == self_.unit) {
    file_from_replica(*frame, now);
  }
}

void Replica::file_from_turbine(const Delivery& frame, LocalTime arrived) {
  const auto* sample = std::get_if<Sample>(&frame.message);
  if (sample == nullptr || sample->cycle <= sample_.cycle) return;
  agreement_.hear_sample(sample->cycle);
  // Only a sure replica sends a command.
  const Relayed& relayed = sample->feedback.relayed;
  for (const NodeId other : other_replicas_) {
    if (relayed.cycle + 1 != sample->cycle || !relayed.by[other.index]) continue;
    clock_.assume_synchronized(other, arrived - timetable_.timing.cycle);
  }
  sample_ = *sample;
  sample_arrived_ = arrived;
  turbine_format_ = frame.formats.newest;
  if (sample->recorded && !recorded_.full()) recorded_.push_back(*sample->recorded);
  highest_epoch_ = std::max(highest_epoch_, sample->feedback.fence);
  count_seconds(relayed);
}

// Followers that had no news for a calm leader have sent it no vote.
void Replica::count_seconds(const Relayed& relayed) {
  const bool was_calm = own_proposal_.steady && own_proposal_.epoch == relayed.epoch &&
                        cycle_of(own_proposal_) == relayed.cycle;
  if (!was_calm) return;
  agreement_.count(relayed);
  for (const NodeId other : other_replicas_) {
    if (relayed.by[other.index]) detector_.assume_unchanged(other.index, relayed.cycle);
  }
}

void Replica::file_from_replica(const Delivery& frame, Cycle now) {
  // A build that is too old for this unit can take no part, so it counts as missing.
  if (frame.formats.newest < format()) return;
  if (!is_possible(epoch_in(frame.message), now)) return count(Branch::refused_impossible_epoch);
  const ReplicaIndex from = frame.from.index;
  detector_.heard(from, now);
  const Overloaded file{
      [&](const Proposal& proposal) {
        if (!is_well_formed(proposal, from)) return;
        detector_.heard_taking_part(from, cycle_of(proposal), true);
        highest_epoch_ = std::max(highest_epoch_, proposal.epoch);
        const auto rank = [](const Proposal& each) {
          return std::pair{cycle_of(each), each.epoch};
        };
        if (!proposal_ || rank(proposal) > rank(*proposal_)) proposal_ = proposal;
      },
      [&](const Vote& vote) { file_vote(frame, vote, now); },
      [&](const Prepare& prepare) { file_claim(frame, prepare, now); },
      [&](const Promise& promise) {
        if (promise.accepted && !is_replica(promise.accepted->membership.leader)) return;
        count_promise(frame, promise);
      },
      [&](const ColdStartPromise& offer) {
        // Even one that comes too late to count shows that the engineer did not see everything.
        if (consent_ && offer.setpoint_state.version > consent_->seen) consent_.reset();
        const auto& prepare = agreement_.open_prepare();
        if (!prepare || !prepare->cold_start || prepare->epoch != offer.epoch) return;
        if (offer.assigned != assignment_.since) return;
        cold_start_.add(from, frame.incarnation, offer);
        detector_.heard_taking_part(from, now, true);
      },
      [&](const Heartbeat& heartbeat) {
        highest_epoch_ = std::max(highest_epoch_, heartbeat.promised);
        if (heartbeat.disagrees_with_both) divergence_.heard_refusing_both(from, now);
        const bool is_too_new = agreement_.is_member() && !frame.formats.speaks(format());
        if (heartbeat.joining && can_serve_with(heartbeat.laws) && !is_too_new) {
          detector_.heard_joining(from, frame.incarnation,
                                  frame.stamp.state == ClockState::synchronized, now);
        }
      },
      [](const auto& /*only its time stamps matter*/) {},
  };
  std::visit(file, frame.message);
}

// A unit that has never run starts with the first law of its build.
Hash Replica::law_of(const Configuration& configuration) const {
  return configuration.law != Hash{} ? configuration.law : build_.laws.front();
}

// If this replica lacks the law too, the two agree that it is missing, and can be given another.
bool Replica::can_serve_with(const LawFingerprints& laws) const {
  const auto is_alike = [&](Hash law) { return contains(laws, law) == contains(build_.laws, law); };
  if (!agreement_.is_member()) return is_alike(law_of(persister_.setpoint_state().configuration));
  const GroundState& state = agreement_.accepted().state;
  return is_alike(state.law.fingerprint) && is_alike(state.setpoint_state.configuration.law);
}

void Replica::file_vote(const Delivery& frame, const Vote& vote, Cycle now) {
  const ReplicaIndex from = frame.from.index;
  agreement_.count(vote);
  if (agreement_.is_member() && vote.hash == agreement_.accepted().hash) {
    endorsement_ = Endorsement{vote.epoch, vote.hash, from, vote.signature};
  }
  detector_.heard_vote(from, vote);
  newcomer_wait_.count_vote(vote.hears_joiner);
  highest_epoch_ = std::max(highest_epoch_, vote.epoch);
  if (vote.overlooked) requests_.receive(*vote.overlooked, frame.from, now, vote.cycle);
}

void Replica::file_claim(const Delivery& frame, const Prepare& prepare, Cycle now) {
  const ReplicaIndex from = frame.from.index;
  if (owner_of(prepare.epoch) != from) return;
  if (prepare.cold_start) {
    detector_.heard_stranded(from, now);
  } else if (agreement_.is_member() && !names(membership(), from, frame.incarnation)) {
    stranger_ = from;
  }
  const auto rank = [](const Prepare& each) { return std::pair{each.cycle, each.epoch}; };
  if (!prepare_ || rank(prepare) > rank(*prepare_)) prepare_ = prepare;
}

void Replica::file_from_gateway(const Delivery& frame, Cycle now) {
  if (const auto* request = std::get_if<Request>(&frame.message)) {
    const StateMachine& machine = agreement_.machine();
    if (is_valid(request->change, machine.ratings, machine.laws))
      requests_.receive(*request, frame.from, now);
  }
  if (const auto* order = std::get_if<DrainOrder>(&frame.message)) drain_order_ = *order;
  if (const auto* order = std::get_if<Reconfiguration>(&frame.message)) {
    ordered_ = Ordered{order->wanted, now + order_cycles};
  }
  const auto* word = std::get_if<ForceColdStart>(&frame.message);
  if (word != nullptr && blocked_by() != ColdStartBlock::none)
    consent_ = Consent{word->seen, now + consent_cycles};
}

}  // namespace tidal

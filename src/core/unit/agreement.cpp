#include "core/unit/agreement.hpp"

#include <algorithm>
#include <utility>

#include "core/base/hash.hpp"
#include "core/unit/membership.hpp"

namespace tidal {

void Agreement::on_sample(Cycle cycle) {
  if (!first_sample_) first_sample_ = cycle;
}

Acceptance Agreement::consider(const Proposal& proposal) {
  if (proposal.epoch < promised_ || !is_later_than_accepted(proposal.epoch, cycle_of(proposal))) {
    return Acceptance::superseded;
  }

  // A follower that is up to date steps its own state, so that a fault in its memory shows as a
  // mismatch. After a gap it steps the leader's copy, which is all the catching up that it needs.
  AcceptedValue value{proposal.epoch, proposal.base, hash_of(proposal.base)};
  if (proposal.inputs) {
    const bool in_step = accepted_ && accepted_->hash == value.hash;
    value.state =
        machine_.step(in_step ? accepted_->state : proposal.base, value.hash, *proposal.inputs);
    value.hash = hash_of(value.state);
  }
  if (value.hash != proposal.hash) return Acceptance::mismatched;

  // A joiner may accept only a value that builds on its decided admission.
  const bool in_base = includes(proposal.base.membership, index_, incarnation_);
  if (is_member() && proposal.members_are_committed && !in_base) return Acceptance::evicted;
  const bool admitted = in_base && (is_member() || proposal.members_are_committed);
  const bool is_exchange =
      proposal.inputs && proposal.inputs->reconfiguration && proposal.inputs->admission;
  const bool stays = includes(value.state.membership, index_, incarnation_);
  if (!admitted || !(stays || (is_exchange && is_member()))) return Acceptance::not_admitted;

  raise_promise(proposal.epoch);
  if (prepare_ && (prepare_->cold_start || prepare_->cycle <= value.state.cycle)) prepare_.reset();
  accepted_ = value;
  mark_decided();
  return Acceptance::accepted;
}

bool Agreement::promise(const Prepare& prepare) {
  if (prepare.epoch <= promised_ || !may_take_part(prepare)) return false;
  raise_promise(prepare.epoch);
  if (prepare.cold_start) cold_start_promised_ = prepare.epoch;
  return true;
}

Promise Agreement::last_promise() const {
  if (!accepted_) return {.epoch = promised_};
  return {promised_, accepted_->epoch, accepted_->state};
}

std::optional<Prepare> Agreement::prepare(Cycle sampled, Epoch at_least, bool cold_start) {
  Prepare prepare{std::max(at_least, promised_ + 1), sampled, cold_start, committed_members_};
  prepare.promised = promised_;
  while (owner_of(prepare.epoch) != index_) prepare.epoch = prepare.epoch + 1;
  if (prepare.epoch >= epoch_ceiling(sampled) || !may_take_part(prepare)) return std::nullopt;
  prepare_ = prepare;
  return prepare;
}

bool Agreement::count(ReplicaIndex from, Incarnation incarnation, const Promise& promise) {
  if (!prepare_ || prepare_->cold_start || prepare_->epoch != promise.epoch || !accepted_)
    return false;

  // A joiner's promise has no value, and counts only if its admission is known to be decided. Any
  // promise counts only if both replicas are members of the value that the leader would build on.
  const std::optional<GroundState>& theirs = promise.accepted;
  const std::optional<Admission> endorsed = endorsed_admission();
  if (!theirs && endorsed && endorsed->replica == from && endorsed->incarnation == incarnation) {
    take_lead();
    return true;
  }
  if (!theirs && !has_committed_members()) return false;
  const bool theirs_is_later =
      theirs && is_later_than_accepted(promise.accepted_epoch, theirs->cycle);
  const Membership& membership = (theirs_is_later ? *theirs : accepted_->state).membership;
  if (!includes(membership, from, incarnation) || !includes(membership, index_, incarnation_))
    return false;

  if (theirs_is_later) {
    accepted_ = AcceptedValue{promise.accepted_epoch, *theirs, hash_of(*theirs)};
    decided_ = false;
  }
  take_lead();
  return true;
}

// Only a follower accepts its own exchange, so that value is decided.
bool Agreement::learn_exchange(ReplicaIndex from, Incarnation incarnation, const Promise& promise) {
  const std::optional<GroundState>& theirs = promise.accepted;
  if (!theirs || !accepted_ || leading_) return false;
  const bool is_exchange = !includes(theirs->membership, from, incarnation) &&
                           includes(theirs->membership, index_, incarnation_);
  const bool is_own = hash_of(*theirs) == accepted_->hash;
  if (!is_exchange || !(is_own || is_later_than_accepted(promise.accepted_epoch, theirs->cycle))) {
    return false;
  }
  if (!is_own) accepted_ = AcceptedValue{promise.accepted_epoch, *theirs, hash_of(*theirs)};
  promised_ = std::max(promised_, promise.accepted_epoch);
  mark_decided();
  return true;
}

bool Agreement::is_left_behind(const Promise& promise) const {
  return promise.accepted && promise.accepted_epoch > accepted().epoch &&
         !includes(promise.accepted->membership, index_, incarnation_);
}

void Agreement::initialize(const GroundState& initial_state) {
  take_lead();
  accepted_ = AcceptedValue{promised_, initial_state, hash_of(initial_state)};
  decided_ = false;
  decided_cycle_ = {};
  committed_members_ = incarnations_of(initial_state.membership);
}

// A successor may adopt an undecided value and build on it, with no way to check it. So the leader
// steps twice, and keeps the state of the first run and the hash of the second. The first run's
// parent hash is computed afresh and the second's is the stored one, which checks the base as well.
//
//   The runs agree: the usual case.
//   They differ once: a bit has flipped. `is_intact` now fails, and this replica starts over.
//   They keep differing: the law is not deterministic, and would evict each leader in turn. So the
//   leader keeps a state that matches its hash, and the followers refuse it (DivergenceDetector).
Proposal Agreement::propose(const std::optional<Inputs>& inputs) {
  ensure(leading_ && accepted_, "only a leader proposes");
  Proposal proposal{promised_, has_committed_members(), false, accepted_->state, inputs};
  if (inputs) {
    accepted_->state = machine_.step(proposal.base, hash_of(proposal.base), *inputs);
    const GroundState again = machine_.step(proposal.base, accepted_->hash, *inputs);
    const bool differs =
        again.law != accepted_->state.law || again.actuation != accepted_->state.actuation;
    if (differs && machine_.is_nondeterministic(proposal.base, *inputs)) accepted_->state = again;
    accepted_->hash = hash_of(again);
  }
  accepted_->epoch = promised_;
  decided_ = false;
  proposal.hash = accepted_->hash;
  return proposal;
}

// An epoch has one value a cycle, each built on the last. So a vote that comes after the next
// proposal has left still shows that an ancestor of the accepted value was decided.
void Agreement::count(const Vote& vote) {
  if (!accepted_ || owner_of(vote.epoch) != index_ || vote.epoch != accepted_->epoch) return;
  // A ColdStartPromise carries only decided setpoints, so no more may be decided after it.
  if (vote.epoch < cold_start_promised_) return;
  if (vote.hash == accepted_->hash) mark_decided();
  if (vote.cycle < accepted_->state.cycle) decided_cycle_ = std::max(decided_cycle_, vote.cycle);
}

// A follower has relayed the leader's signed command to the turbine, so it has accepted the value.
void Agreement::count(const Relayed& relayed) {
  if (!accepted_ || relayed.cycle != accepted_->state.cycle) return;
  count(Vote{.epoch = relayed.epoch, .cycle = relayed.cycle, .hash = accepted_->hash});
}

bool Agreement::endorse(const Admission& joiner) {
  const AcceptedValue& value = accepted();
  if (promised_ != value.epoch || is_initial(value.state)) return false;
  const Endorsement own{value.epoch, value.hash, joiner.replica, joiner.incarnation};
  return std::exchange(own_endorsement_, own) != own;
}

std::optional<Endorsement> Agreement::endorsement() const {
  const bool holds =
      accepted_ && own_endorsement_.value == accepted_->hash && own_endorsement_.epoch == promised_;
  return holds ? std::optional{own_endorsement_} : std::nullopt;
}

void Agreement::count(const Endorsement& theirs) {
  if (endorsement() != theirs) return;
  joint_endorsement_ = theirs;
  commit_members();
}

std::optional<Admission> Agreement::endorsed_admission() const {
  if (!accepted_ || joint_endorsement_.value != accepted_->hash) return std::nullopt;
  return Admission{joint_endorsement_.replica, joint_endorsement_.incarnation};
}

std::optional<GroundState> Agreement::predict(const Sample& sample, int horizon_cycles) const {
  if (!accepted_ || decided_cycle_ == Cycle{} || is_initial(accepted_->state)) return std::nullopt;
  const GroundState& base = accepted_->state;
  if (sample.cycle > decided_cycle_ + horizon_cycles || sample.cycle < base.cycle) {
    return std::nullopt;
  }
  if (!is_intact()) return std::nullopt;  // a bit may have flipped in a step of this very wake
  if (sample.cycle == base.cycle) return base;
  const GroundState first = machine_.control(base, sample.earlier, sample.input());
  const GroundState second = machine_.control(base, sample.earlier, sample.input());
  return hash_of(first) == hash_of(second) ? std::optional{first} : std::nullopt;
}

// An earlier incarnation accepted nothing for a cycle that began after this one's first sample.
Cycle Agreement::horizon_end(int horizon_cycles) const {
  const Cycle earlier_incarnations = first_sample_.value_or(Cycle{}) + horizon_cycles;
  if (!accepted_) return earlier_incarnations;
  const GroundState& state = accepted_->state;
  return std::max(earlier_incarnations, state.cycle + (is_initial(state) ? 0 : horizon_cycles));
}

bool Agreement::has_committed_members() const {
  return incarnations_of(accepted().state.membership) == committed_members_;
}

bool Agreement::is_exchanged() const {
  return accepted_ && !includes(accepted_->state.membership, index_, incarnation_);
}

bool Agreement::is_intact() const {
  return !accepted_ || hash_of(accepted_->state) == accepted_->hash;
}

const AcceptedValue& Agreement::accepted() const {
  if (!accepted_) broken_invariant("only a member has a value");
  return *accepted_;
}

void Agreement::flip_state_bit(std::size_t bit) {
  if (!accepted_) return;
  auto& words = accepted_->state.law.memory;
  if (words.empty()) words.push_back(0);
  words[bit / 64 % words.size()] ^= std::uint64_t{1} << (bit % 64);
}

bool Agreement::is_later_than_accepted(Epoch epoch, Cycle cycle) const {
  return !accepted_ ||
         std::pair{epoch, cycle} > std::pair{accepted_->epoch, accepted_->state.cycle};
}

// A joiner may answer a Prepare only if that attests to its admission. It may join a cold start
// only in an epoch that its earlier incarnations cannot have reached.
bool Agreement::may_take_part(const Prepare& prepare) const {
  if (is_member()) return true;
  if (!prepare.cold_start) return prepare.admitted[index_] == incarnation_;
  return first_sample_ && prepare.epoch >= epoch_ceiling(*first_sample_);
}

void Agreement::mark_decided() {
  decided_ = true;
  decided_cycle_ = accepted().state.cycle;
  commit_members();
}

void Agreement::commit_members() {
  committed_members_ = incarnations_of(accepted().state.membership);
  if (const auto joiner = endorsed_admission()) {
    committed_members_[joiner->replica] = joiner->incarnation;
  }
}

void Agreement::raise_promise(Epoch epoch) {
  promised_ = epoch;
  leading_ = false;
  if (prepare_ && prepare_->epoch <= epoch) prepare_.reset();
}

// A proposer promises its own epoch only now. Until then it may still vote for a late leader.
void Agreement::take_lead() {
  if (!prepare_) broken_invariant("the lead is taken only after a Prepare");
  raise_promise(prepare_->epoch);
  leading_ = true;
}

}  // namespace tidal

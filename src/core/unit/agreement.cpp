#include "core/unit/agreement.hpp"

#include <algorithm>
#include <utility>

#include "core/base/hash.hpp"
#include "core/unit/membership.hpp"

namespace tidal {

void Agreement::hear_sample(Cycle cycle) {
  if (!first_sample_) first_sample_ = cycle;
}

Acceptance Agreement::consider(const Proposal& proposal) {
  if (proposal.epoch < promised_ || !outranks_accepted(proposal.epoch, cycle_of(proposal))) {
    return Acceptance::outranked;
  }

  // In step with the leader, a follower computes from its own state; after a gap, from the copy.
  Value value{proposal.epoch, proposal.base, hash_of(proposal.base)};
  if (proposal.inputs) {
    const bool in_step = accepted_ && accepted_->hash == value.hash;
    value.state =
        machine_.step(in_step ? accepted_->state : proposal.base, value.hash, *proposal.inputs);
    value.hash = hash_of(value.state);
  }
  if (value.hash != proposal.hash) return Acceptance::mismatched;

  const bool named_before = names(proposal.base.membership, index_, incarnation_);
  if (is_member() && proposal.members_are_committed && !named_before) return Acceptance::evicted;
  const bool admitted = named_before && (is_member() || proposal.members_are_committed);
  if (!admitted || !names(value.state.membership, index_, incarnation_)) {
    return Acceptance::not_named;
  }

  bind_to(proposal.epoch);
  if (prepare_ && (prepare_->cold_start || prepare_->cycle <= value.state.cycle)) prepare_.reset();
  accepted_ = value;
  know_decided();
  return Acceptance::accepted;
}

bool Agreement::promise(const Prepare& prepare) {
  if (prepare.epoch <= promised_ || !may_take_part(prepare)) return false;
  bind_to(prepare.epoch);
  if (prepare.cold_start) offered_ = prepare.epoch;
  return true;
}

Promise Agreement::last_promise() const {
  if (!accepted_) return {.epoch = promised_};
  return {promised_, accepted_->epoch, accepted_->state};
}

std::optional<Prepare> Agreement::prepare(Cycle sampled, Epoch at_least, bool cold_start) {
  Prepare prepare{std::max(at_least, promised_ + 1), sampled, cold_start, admitted_};
  prepare.promised = promised_;
  while (owner_of(prepare.epoch) != index_) prepare.epoch = prepare.epoch + 1;
  if (prepare.epoch >= epoch_ceiling(sampled) || !may_take_part(prepare)) return std::nullopt;
  prepare_ = prepare;
  return prepare;
}

bool Agreement::count(ReplicaIndex from, Incarnation incarnation, const Promise& promise) {
  if (!prepare_ || prepare_->cold_start || prepare_->epoch != promise.epoch || !accepted_)
    return false;

  const std::optional<GroundState>& theirs = promise.accepted;
  if (!theirs && !has_committed_members()) return false;
  const bool theirs_is_later = theirs && outranks_accepted(promise.accepted_epoch, theirs->cycle);
  const Membership& membership = (theirs_is_later ? *theirs : accepted_->state).membership;
  if (!names(membership, from, incarnation) || !names(membership, index_, incarnation_))
    return false;

  if (theirs_is_later) {
    accepted_ = Value{promise.accepted_epoch, *theirs, hash_of(*theirs)};
    decided_ = false;
  }
  take_lead();
  return true;
}

bool Agreement::is_left_behind(const Promise& promise) const {
  return promise.accepted && promise.accepted_epoch > accepted().epoch &&
         !names(promise.accepted->membership, index_, incarnation_);
}

void Agreement::found(const GroundState& initial_state) {
  take_lead();
  accepted_ = Value{promised_, initial_state, hash_of(initial_state)};
  decided_ = false;
  decided_cycle_ = {};
  admitted_ = incarnations_of(initial_state.membership);
}

// Others adopt an undecided value, and build on it, with no way to check it. So its state and its
// hash come from separate steps: if a bit flips during either, this replica is no longer intact.
// But a law that is erratic would evict each leader in turn, so that is left to the followers.
Proposal Agreement::propose(const std::optional<Inputs>& inputs) {
  ensure(leading_ && accepted_, "only a leader proposes");
  Proposal proposal{promised_, has_committed_members(), false, accepted_->state, inputs};
  if (inputs) {
    accepted_->state = machine_.step(proposal.base, hash_of(proposal.base), *inputs);
    const GroundState again = machine_.step(proposal.base, accepted_->hash, *inputs);
    const bool differs =
        again.law != accepted_->state.law || again.actuation != accepted_->state.actuation;
    if (differs && machine_.is_erratic(proposal.base, *inputs)) accepted_->state = again;
    accepted_->hash = hash_of(again);
  }
  accepted_->epoch = promised_;
  decided_ = false;
  proposal.hash = accepted_->hash;
  return proposal;
}

// An epoch has one value a cycle, each built on the last. So a vote that comes after the next
// proposal has left still shows that a forebear of the accepted value was decided.
void Agreement::count(const Vote& vote) {
  if (!accepted_ || owner_of(vote.epoch) != index_ || vote.epoch != accepted_->epoch) return;
  // An offer leaves out what is undecided, so that must not be acknowledged after it.
  if (vote.epoch < offered_) return;
  if (vote.hash == accepted_->hash) know_decided();
  if (vote.cycle < accepted_->state.cycle) decided_cycle_ = std::max(decided_cycle_, vote.cycle);
}

// The turbine has seen this replica's signature in a follower's hands, which names the value.
void Agreement::count(const Relayed& relayed) {
  if (!accepted_ || relayed.cycle != accepted_->state.cycle) return;
  count(Vote{.epoch = relayed.epoch, .cycle = relayed.cycle, .hash = accepted_->hash});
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

// An earlier life accepted nothing for a cycle that began after this life's first sample.
Cycle Agreement::end_of_horizon(int horizon_cycles) const {
  const Cycle earlier_lives = first_sample_.value_or(Cycle{}) + horizon_cycles;
  if (!accepted_) return earlier_lives;
  const GroundState& state = accepted_->state;
  return std::max(earlier_lives, state.cycle + (is_initial(state) ? 0 : horizon_cycles));
}

bool Agreement::has_committed_members() const {
  return incarnations_of(accepted().state.membership) == admitted_;
}

bool Agreement::is_intact() const {
  return !accepted_ || hash_of(accepted_->state) == accepted_->hash;
}

const Value& Agreement::accepted() const {
  if (!accepted_) broken_invariant("only a member has a value");
  return *accepted_;
}

void Agreement::flip_state_bit(std::size_t bit) {
  if (!accepted_) return;
  auto& words = accepted_->state.law.memory;
  if (words.empty()) words.push_back(0);
  words[bit / 64 % words.size()] ^= std::uint64_t{1} << (bit % 64);
}

bool Agreement::outranks_accepted(Epoch epoch, Cycle cycle) const {
  return !accepted_ ||
         std::pair{epoch, cycle} > std::pair{accepted_->epoch, accepted_->state.cycle};
}

bool Agreement::may_take_part(const Prepare& prepare) const {
  if (is_member()) return true;
  if (!prepare.cold_start) return prepare.admitted[index_] == incarnation_;
  return first_sample_ && prepare.epoch >= epoch_ceiling(*first_sample_);
}

void Agreement::know_decided() {
  decided_ = true;
  decided_cycle_ = accepted().state.cycle;
  admitted_ = incarnations_of(accepted().state.membership);
}

void Agreement::bind_to(Epoch epoch) {
  promised_ = epoch;
  leading_ = false;
  if (prepare_ && prepare_->epoch <= epoch) prepare_.reset();
}

// A claimant makes its own promise only now. Until then it may still vote for a late leader.
void Agreement::take_lead() {
  if (!prepare_) broken_invariant("the lead is taken only on a claim");
  bind_to(prepare_->epoch);
  leading_ = true;
}

}  // namespace tidal

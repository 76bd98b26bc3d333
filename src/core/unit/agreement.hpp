// The rules that keep a unit's three replicas on one history. Nothing here knows the time: it is
// safe whenever its methods are called, and core/unit/round.hpp only chooses good moments. The
// model in spec/ checks it.
//
// It is Paxos on a single register that holds the whole ground state, with values ordered by
// (epoch, cycle). A leader accepts its own value before proposing it, so one follower's acceptance
// is a majority, and decides it. Each value is a step from the last one that its leader accepted.
// A new leader starts from the later of its own last value and that of a member who has promised
// its epoch; that pair meets every majority, so every later value descends from every decided one.
//
// Promises and values are kept in memory only. A replica that restarts has forgotten them, so it is
// a new incarnation, and counts for nothing until a decided state names it. Only the other two can
// have decided that state, so each holds all that it forgot; and a promise from its earlier life is
// void, because the state that a leader would build on no longer names that life. From then on
// either of the two can vouch for it, in a proposal or a claim, so the other may fail at once.
//
// When two have forgotten, nobody can admit them. The unit is then founded anew from the setpoints
// that were saved, by a claim that all three must promise. That ends the old formation for good,
// provided the claim outranks whatever the forgotten lives promised. It does, because no epoch is
// claimed two cycles ahead of the turbine, and a new life helps found only in epochs beyond that.
//
// A member's accepted value descends from every value that it knows was decided. So for a few
// cycles after the last of those, it can work out alone the command that the majority will reach
// (core/unit/state_machine.hpp), and act as a deputy. That changes nothing here. A new formation
// starts its law afresh, so it begins only after the last cycle in which the old one can have a
// deputy.
#pragma once

#include <array>
#include <optional>

#include "core/unit/state_machine.hpp"
#include "core/wire/frames.hpp"

namespace tidal {

struct Value {
  Epoch epoch;
  GroundState state;
  Hash hash{};
};

enum class Acceptance : std::uint8_t {
  accepted,
  outranked,   // it has promised or accepted something later
  mismatched,  // it computes a different hash
  not_named,   // it has not been admitted yet
  evicted,     // it was a member, and the unit has gone on without this incarnation
};

class Agreement {
 public:
  Agreement(ReplicaIndex index, Incarnation incarnation, StateMachine machine)
      : index_(index), incarnation_(incarnation), machine_(machine) {}

  // For each sample that was addressed to this incarnation.
  void hear_sample(Cycle cycle);

  // ---- As a follower ----

  Acceptance consider(const Proposal& proposal);

  // Whether it now is bound to the claim's epoch, and should answer with a Promise or an
  // ColdStartPromise.
  bool promise(const Prepare& prepare);
  [[nodiscard]] Promise last_promise() const;

  // ---- On the way to leading ----

  // `sampled` is the cycle of a sample. There is no claim if its epoch would be too far ahead.
  std::optional<Prepare> prepare(Cycle sampled, Epoch at_least, bool cold_start);
  void withdraw_prepare() { prepare_.reset(); }

  // Whether this made it the leader.
  bool count(ReplicaIndex from, Incarnation incarnation, const Promise& promise);

  // Whether the unit has formed anew without this life, which should then start over.
  [[nodiscard]] bool is_left_behind(const Promise& promise) const;

  // Takes the lead from a founding state, made of the offers that its claim has drawn.
  void found(const GroundState& initial_state);

  // ---- As the leader ----

  // Without inputs, proposes the accepted value again under this epoch.
  Proposal propose(const std::optional<Inputs>& inputs);
  void count(const Vote& vote);
  void count(const Relayed& relayed);
  void resign() { leading_ = false; }

  // ---- As a deputy ----

  // The state that any majority will reach for this sample, as far as the command goes. There is
  // none beyond the horizon, or if computing it twice gives two results.
  [[nodiscard]] std::optional<GroundState> predict(const Sample& sample, int horizon_cycles) const;

  // No life of this replica has a decision that lets anyone be deputy in a later cycle.
  [[nodiscard]] Cycle end_of_horizon(int horizon_cycles) const;

  // ---- State ----

  [[nodiscard]] const StateMachine& machine() const { return machine_; }
  [[nodiscard]] bool is_member() const { return accepted_.has_value(); }
  [[nodiscard]] bool is_leading() const { return leading_; }
  [[nodiscard]] bool is_decided() const { return decided_; }
  [[nodiscard]] Cycle decided_cycle() const { return decided_cycle_; }
  [[nodiscard]] bool is_committed() const { return decided_ || is_initial(accepted().state); }
  [[nodiscard]] bool has_committed_members() const;
  [[nodiscard]] bool is_intact() const;
  [[nodiscard]] Epoch promised() const { return promised_; }
  [[nodiscard]] const std::optional<Prepare>& open_prepare() const { return prepare_; }
  [[nodiscard]] const Value& accepted() const;

  // Forgets everything, as a restart would.
  void reincarnate(Incarnation incarnation) { *this = Agreement{index_, incarnation, machine_}; }
  void flip_state_bit(std::size_t bit);

 private:
  [[nodiscard]] bool outranks_accepted(Epoch epoch, Cycle cycle) const;
  [[nodiscard]] bool may_take_part(const Prepare& prepare) const;
  void know_decided();
  void bind_to(Epoch epoch);
  void take_lead();

  ReplicaIndex index_;
  Incarnation incarnation_;
  StateMachine machine_;

  std::optional<Cycle> first_sample_;
  Epoch promised_;
  Epoch offered_;  // the last founding claim that it promised
  std::optional<Value> accepted_;
  bool decided_ = false;     // of the accepted value, as far as this replica knows
  Cycle decided_cycle_;      // the last that it knows of; the accepted value may have gone further
  Incarnations admitted_{};  // by the last value that it knew decided, or by its own founding
  std::optional<Prepare> prepare_;
  bool leading_ = false;  // under `promised_`
};

inline Cycle cycle_of(const Proposal& proposal) {
  return proposal.inputs ? proposal.inputs->sample.cycle : proposal.base.cycle;
}

}  // namespace tidal

// The consensus protocol that keeps a unit's three replicas on one history. It reads no clock, and
// is safe whenever its methods are called; the replica's roles only choose good moments. The Spin
// model in spec/ checks it.
//
// It is Multi-Paxos (Lamport, "Paxos Made Simple") with the log folded into the state. An epoch is
// a ballot number, and a quorum is any two replicas. A value is the entire ground state after some
// cycle, and values are ordered by (epoch, cycle).
//
//   Phase 1, once for each leader:  prepare -> promise -> count(Promise)
//   Phase 2, in every cycle:        propose -> consider -> count(Vote)
//
// A leader accepts its own value before proposing it, so one follower's acceptance completes a
// quorum and decides the value. Each value is one step of the state machine from the last that its
// leader accepted, and so *descends* from it. To decide a value is to decide all its ancestors. A
// new leader starts from the later of its own accepted value and the one in the promise that
// elected it. Those two replicas are a quorum, which intersects every other, so every later value
// descends from every decided one.
//
// Recovery. As in Viewstamped Replication, promises and accepted values are not written to disk. A
// replica that restarts has forgotten them, so it is a new *incarnation*. It counts for nothing
// until it is *admitted*: until a value that puts it in the membership is decided. A leader
// proposes only one admission at a time, so the quorums before and after it intersect. That is safe
// because both of the other replicas must accept that value:
//
//   - So each of them holds every decided value that the old incarnation had accepted.
//   - A proposer that still holds a promise from the old incarnation is one of those two. Either it
//     used the promise first, and then refuses the admission's lower epoch; or it accepted the
//     admission first, and then ignores the promise, whose sender is no longer in its membership.
//
// Once the admission is decided, either of the two can attest to it, in a Proposal or a Prepare, so
// the other may fail at once.
//
// Endorsement. Without samples no value is proposed. Two members that hold the same value, have
// promised nothing later, and whose links have both turned to the new incarnation, may admit it by
// telling each other so. The old one can then have no part in any later quorum, and the new one
// counts as if it had accepted that value. The next step writes the admission down.
//
// Exchange. When a replica moves, the step admits an incarnation on the new host while the old one
// may still run. The old one has forgotten nothing, so it may accept that value too, as its last.
// Its promises then elect nobody, but show that the value is decided. So any two of the old members
// can decide the exchange, and the new member counts only beside a replica that holds it.
//
// Cold start. When two replicas have restarted, nobody can admit them. The unit then starts a new
// generation from its saved setpoints (cold_start.hpp), with a Prepare that all three must promise.
// That ends the old generation for good, if its epoch is above any that the old incarnations
// promised. No replica prepares an epoch of a cycle two or more beyond its latest sample. So a new
// incarnation joins a cold start only from the second cycle after its own first sample. This
// assumes that the sample is fresh (core/wire/endpoint.hpp), and that the turbine's cycles never go
// back.
//
// An engineer can force a cold start with two promises. The third replica then stays a member of
// the old generation, where it can find no quorum, until it learns that it was left out and joins
// anew. What is given up is any setpoint that only it still holds.
//
// Deputies, which are off unless Timing::horizon_cycles is set. A member's accepted value descends
// from every value that it knows was decided. So for that many cycles after the last of those, its
// *horizon*, it can work out alone the command that any quorum will reach (state_machine.hpp). That
// changes no state here. A new generation starts its control law afresh, so it begins only after
// the last cycle in which the old one can have a deputy.
#pragma once

#include <array>
#include <optional>

#include "core/unit/state_machine.hpp"
#include "core/wire/frames.hpp"

namespace tidal {

struct AcceptedValue {
  Epoch epoch;
  GroundState state;
  Hash hash{};
};

enum class Acceptance : std::uint8_t {
  accepted,
  superseded,    // it has promised or accepted something later
  mismatched,    // its own step gives a different hash
  not_admitted,  // it is still joining
  evicted,       // it was a member, and the unit has gone on without this incarnation
};

class Agreement {
 public:
  Agreement(ReplicaIndex index, Incarnation incarnation, StateMachine machine)
      : index_(index), incarnation_(incarnation), machine_(machine) {}

  // For each sample that was addressed to this incarnation.
  void on_sample(Cycle cycle);

  // ---- As an acceptor ----

  // Repeats the leader's step, and accepts the value if it may. The value is then decided.
  Acceptance consider(const Proposal& proposal);

  // Whether it has now promised that epoch, and should answer with a Promise or ColdStartPromise.
  bool promise(const Prepare& prepare);
  [[nodiscard]] Promise last_promise() const;

  // ---- As a proposer, in phase 1 ----

  // `sampled` is the cycle of a sample. There is no Prepare if its epoch would be too far ahead of
  // it.
  std::optional<Prepare> prepare(Cycle sampled, Epoch at_least, bool cold_start);
  void withdraw_prepare() { prepare_.reset(); }

  // Whether this made it the leader.
  bool count(ReplicaIndex from, Incarnation incarnation, const Promise& promise);

  // Whether the promise shows a value that has exchanged its sender, which this replica then has.
  bool learn_exchange(ReplicaIndex from, Incarnation incarnation, const Promise& promise);

  // Whether the unit has cold-started without this incarnation, which must then join anew.
  [[nodiscard]] bool is_left_behind(const Promise& promise) const;

  // Takes the lead in a cold start, with the state that was built from its promises.
  void initialize(const GroundState& initial_state);

  // ---- As the leader, in phase 2 ----

  // Without inputs, proposes the accepted value again under this epoch.
  Proposal propose(const std::optional<Inputs>& inputs);
  void count(const Vote& vote);
  void count(const Relayed& relayed);
  void resign() { leading_ = false; }

  // ---- Admitting without a cycle ----

  // The caller must hand over no frame of the joiner's earlier incarnations from now on. Returns
  // whether the endorsement is a new one.
  bool endorse(const Admission& joiner);
  [[nodiscard]] std::optional<Endorsement> endorsement() const;  // its own, while that holds
  void count(const Endorsement& theirs);
  // That both members have endorsed, and the next step must make.
  [[nodiscard]] std::optional<Admission> endorsed_admission() const;

  // ---- As a deputy ----

  // The state that any majority will reach for this sample, as far as the command goes. There is
  // none beyond the horizon, or if computing it twice gives two results.
  [[nodiscard]] std::optional<GroundState> predict(const Sample& sample, int horizon_cycles) const;

  // No incarnation of this replica has helped to decide a value that allows a deputy after this.
  [[nodiscard]] Cycle horizon_end(int horizon_cycles) const;

  // ---- State ----

  [[nodiscard]] const StateMachine& machine() const { return machine_; }
  // It has been admitted and knows it, since it has accepted a value that includes it.
  [[nodiscard]] bool is_member() const { return accepted_.has_value(); }
  // It has accepted its own exchange, and will accept nothing more.
  [[nodiscard]] bool is_exchanged() const;
  [[nodiscard]] bool is_leading() const { return leading_; }
  [[nodiscard]] Cycle decided_cycle() const { return decided_cycle_; }

  // These four are about the accepted value.
  [[nodiscard]] bool is_decided() const { return decided_; }
  // No later leader will go back on it: it is decided, or is the initial state of a cold start.
  [[nodiscard]] bool is_committed() const { return decided_ || is_initial(accepted().state); }
  // Its members are those of a committed value, so it has no admission that is still undecided.
  [[nodiscard]] bool has_committed_members() const;
  // It still matches its hash.
  [[nodiscard]] bool is_intact() const;

  [[nodiscard]] Epoch promised() const { return promised_; }
  [[nodiscard]] const std::optional<Prepare>& open_prepare() const { return prepare_; }
  [[nodiscard]] const AcceptedValue& accepted() const;

  // Forgets everything, as a restart would.
  void reincarnate(Incarnation incarnation) { *this = Agreement{index_, incarnation, machine_}; }
  void flip_state_bit(std::size_t bit);

 private:
  [[nodiscard]] bool is_later_than_accepted(Epoch epoch, Cycle cycle) const;
  [[nodiscard]] bool may_take_part(const Prepare& prepare) const;
  void mark_decided();
  void commit_members();
  void raise_promise(Epoch epoch);
  void take_lead();

  ReplicaIndex index_;
  Incarnation incarnation_;
  StateMachine machine_;

  std::optional<Cycle> first_sample_;
  Epoch promised_;
  Epoch cold_start_promised_;  // the last cold start that it promised
  std::optional<AcceptedValue> accepted_;
  bool decided_ = false;  // of the accepted value, as far as this replica knows
  Cycle decided_cycle_;   // the last that it knows of; the accepted value may have gone further
  Incarnations committed_members_{};  // of the last value that it knew to be committed
  std::optional<Prepare> prepare_;
  Endorsement own_endorsement_;
  Endorsement joint_endorsement_;
  bool leading_ = false;  // under `promised_`
};

inline Cycle cycle_of(const Proposal& proposal) {
  return proposal.inputs ? proposal.inputs->sample.cycle : proposal.base.cycle;
}

}  // namespace tidal

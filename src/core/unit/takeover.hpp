// How a new leader is chosen within the cycle in which the old one fails: phase 1 of Paxos, on a
// static schedule.
//
// There are no random timeouts. While a cycle is undecided, each replica has a slot in which it may
// send a Prepare, in an order of succession that the membership fixes. So proposers do not duel:
// each has two slots to itself, and takes an epoch above that of its slot and any that it has heard
// of. With one Promise the sender has a quorum, and proposes at once.
//
// A replica promises only while it has not seen the cycle decided, and a leader that has proposed
// answers with its proposal instead. So one follower that cannot hear the leader deposes nobody.
// A promise silences the working leader, so a replica that has left one unused loses its turn.
//
// This file decides when to prepare and promise. Whether that is safe is up to agreement.hpp.
#pragma once

#include <optional>

#include "core/unit/cold_start.hpp"
#include "core/unit/context.hpp"
#include "core/unit/leader.hpp"

namespace tidal {

class Takeover {
 public:
  enum class PromiseEffect : std::uint8_t {
    ignored,
    elected,  // this replica now leads
    evicted,  // the unit has cold-started without this incarnation
  };

  // ---- As the proposer ----

  // The slot in which this replica is to send a Prepare, if it has reason to.
  [[nodiscard]] static std::optional<Slot> slot(const ReplicaContext& replica,
                                                const ColdStart& cold_start, const Leader& leader);
  static void prepare(ReplicaContext& replica, ColdStart& cold_start, Slot slot);
  static PromiseEffect on_promise(ReplicaContext& replica, const Delivery& frame,
                                  const Promise& promise);

  // ---- As an acceptor ----

  // Keeps only the newest.
  void on_prepare(ReplicaContext& replica, const Delivery& frame, const Prepare& prepare,
                  Cycle now);
  [[nodiscard]] const std::optional<Prepare>& pending_prepare() const { return prepare_; }
  void discard_prepare() { prepare_.reset(); }
  void on_proposal(ReplicaIndex from) { unused_promises_[from].reset(); }

  // When the pending Prepare is to be answered, if at all.
  [[nodiscard]] std::optional<ArrayTime> promise_time(const ReplicaContext& replica,
                                                      const ColdStart& cold_start) const;
  void promise(ReplicaContext& replica, const Learner& learner, ArrayTime time);
  void answer_non_member(ReplicaContext& replica);
  void forward_proposal(ReplicaContext& replica, const Proposal& accepted) const;

 private:
  [[nodiscard]] bool has_wasted_a_promise(ReplicaIndex peer, Cycle now) const;

  std::optional<Prepare> prepare_;
  std::optional<ReplicaIndex>
      non_member_;  // has sent a Prepare, though it is not in the membership
  // The cycle in which each peer was last promised, unless it has proposed since.
  std::array<std::optional<Cycle>, replicas_per_unit> unused_promises_{};
};

}  // namespace tidal

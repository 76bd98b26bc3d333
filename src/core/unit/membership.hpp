// The membership service: which incarnations may vote, which are present, and who leads.
//
// The membership is part of the ground state, so all replicas agree on it in every cycle. A replica
// that is absent loses its place in the succession, but not its vote. The vote passes only when a
// new incarnation of it is admitted.
#pragma once

#include "core/wire/ground_state.hpp"

namespace tidal {

// The schedule spreads the replicas of this index evenly over the hosts, so leadership returns here
// when it can.
inline constexpr ReplicaIndex preferred_leader = 0;

// Two replicas are never drained at once. `healthy` is who can be relied on to carry the unit.
bool may_drain(const Membership& membership, const DrainOrder& order,
               const std::array<bool, replicas_per_unit>& healthy);

Membership next_membership(Membership membership, const Inputs& inputs);

// Both are for a replica that is to move. It first gives up the lead, and then the other two remove
// its incarnation, which leaves its index vacant.
void hand_over_lead(Membership& membership, ReplicaIndex index, Cycle cycle);
void vacate(Membership& membership, ReplicaIndex index, ReplicaIndex proposer, Cycle cycle);

inline bool is_vacant(const Member& member) { return member.incarnation == Incarnation{}; }

// 0 for the leader, 1 for its successor, 2 for the last. A drained replica gives way to any
// other that is present.
int succession_rank(const Membership& membership, ReplicaIndex index);

inline Incarnations incarnations_of(const Membership& membership) {
  const auto& [first, second, third] = membership.members;
  return {first.incarnation, second.incarnation, third.incarnation};
}

inline bool includes(const Membership& membership, ReplicaIndex index, Incarnation incarnation) {
  return membership.members[index].incarnation == incarnation;
}

}  // namespace tidal

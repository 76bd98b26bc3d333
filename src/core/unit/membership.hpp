// Who is alive and who leads, as part of each cycle's decided value.
#pragma once

#include "core/wire/ground_state.hpp"

namespace tidal {

// The schedule spreads these seats evenly over the hosts, so leadership returns here when it can.
inline constexpr ReplicaIndex preferred_leader = 0;

// Two replicas are never drained at once. `sound` is who can be relied on to carry the unit.
bool may_obey(const Membership& membership, const DrainOrder& order,
              const std::array<bool, replicas_per_unit>& sound);

Membership next_membership(Membership membership, const Inputs& inputs);

// Both are for a seat that is to move. Its holder first gives up the lead, and then the other two
// leave the seat vacant.
void step_aside(Membership& membership, ReplicaIndex index, Cycle cycle);
void vacate(Membership& membership, ReplicaIndex index, ReplicaIndex proposer, Cycle cycle);

inline bool is_vacant(const Member& member) { return member.incarnation == Incarnation{}; }

// 0 for the leader, 1 for its successor, 2 for the last. A drained replica gives way to any
// other that is present.
int place_in_line(const Membership& membership, ReplicaIndex index);

inline Incarnations incarnations_of(const Membership& membership) {
  const auto& [first, second, third] = membership.members;
  return {first.incarnation, second.incarnation, third.incarnation};
}

inline bool names(const Membership& membership, ReplicaIndex index, Incarnation incarnation) {
  return membership.members[index].incarnation == incarnation;
}

}  // namespace tidal

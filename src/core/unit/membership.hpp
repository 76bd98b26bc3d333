// The membership service: which replicas are present, and who leads under which epoch.
//
// Each step derives this from how the last cycle's vote went, and the digest covers it. So the
// replicas agree on it in every cycle, as the nodes of TTP/C do. Nothing is elected: when the
// leader is in no pair, the successor that the others had already named has been obeyed in its
// place.
#pragma once

#include <array>

#include "core/wire/log.hpp"

namespace tidal {

// One that was decoded may have any number for its leader or its drained replica.
constexpr bool names_only_replicas(const Membership& membership) {
  return membership.leader < replicas_per_unit &&
         membership.drain.replica.value_or(0) < replicas_per_unit &&
         membership.drain.evacuated.value_or(0) < replicas_per_unit;
}

// The schedule spreads the replicas of this index evenly over the hosts, so leadership returns here
// when it can.
inline constexpr ReplicaIndex preferred_leader = 0;

// Two replicas are never drained at once. `healthy` is who can be relied on to carry the unit.
bool may_drain(const Membership& membership, const DrainOrder& order,
               const std::array<bool, replicas_per_unit>& healthy);

void apply_drain(Drain& drain, const DrainOrder& order, const UnitHosts& seated, Cycle now);

// A replica that an earlier drain has evacuated must still return, so it is not forgotten.
void set_evacuated(Drain& drain, std::optional<ReplicaIndex> index);

// Call when the replica at `index` may have moved to `host`. A move to a spare evacuates a drained
// replica, and any other ends its drain, which was meant for its old host. But a drained spare
// stays drained, since the unit could otherwise come back to it.
void follow_move(Drain& drain, ReplicaIndex index, HostId host, bool is_spare, Cycle now,
                 bool is_spare_drained);

// A step calls the first before it reads the note, and the second after.
void count_poll(GroundState& state, const Poll& poll);
void choose_leader(GroundState& state, bool stands_down);

// A replica that is drained, or is moving, comes after any other that is present.
ReplicaIndex successor_of(const GroundState& state);
Epoch successor_epoch(const GroundState& state);

}  // namespace tidal

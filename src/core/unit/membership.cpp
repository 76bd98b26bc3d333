#include "core/unit/membership.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tidal {
namespace {

// The preferred leader is handed the lead back once it has been present for this long.
constexpr std::int64_t probation_cycles = 100;

Epoch next_epoch(const GroundState& state, ReplicaIndex owner) {
  Epoch epoch = std::max(state.epoch + 1, epoch_floor(state.cycle));
  while (owner_of(epoch) != owner) epoch = epoch + 1;
  return epoch;
}

bool is_leaving(const GroundState& state, ReplicaIndex index) {
  return state.membership.drain.replica == index || (state.move && state.move->replica == index);
}

ReplicaIndex next_leader(const GroundState& state, bool stands_down) {
  const Membership& membership = state.membership;
  const Member& preferred = membership.members[preferred_leader];
  if (!is_leaving(state, preferred_leader) && preferred.present &&
      state.cycle - preferred.stable_since >= probation_cycles) {
    return preferred_leader;
  }
  if (!stands_down && !is_leaving(state, membership.leader)) return membership.leader;
  const ReplicaIndex successor = successor_of(state);
  const bool can_lead = membership.members[successor].present && !is_leaving(state, successor);
  return stands_down || can_lead ? successor : membership.leader;
}

}  // namespace

bool may_drain(const Membership& membership, const DrainOrder& order,
               const std::array<bool, replicas_per_unit>& healthy) {
  const Drain& drain = membership.drain;
  if (order.seen != drain.since) return false;
  if (!order.replica)
    return !order.host || (!drain.subject() && drain.host.value_or(*order.host) == order.host);
  int left = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index != order.replica && healthy[index]) ++left;
  }
  // An owner may have a drain decided again, which shows that the other two can still save.
  const bool is_same_host = order.host ? order.host == drain.host : !drain.has_emptied_host();
  const bool is_repeat =
      drain.subject() == order.replica && is_same_host && order.owner != DrainOwner{};
  return *order.replica < replicas_per_unit && ((!drain.subject() && !drain.host) || is_repeat) &&
         (left == 2 || drain.has_emptied_host());
}

void set_evacuated(Drain& drain, std::optional<ReplicaIndex> index) {
  std::uint8_t& earlier = drain.evacuated_earlier.value;
  if (drain.evacuated) earlier |= static_cast<std::uint8_t>(1U << *drain.evacuated);
  if (index) earlier &= static_cast<std::uint8_t>(~(1U << *index));
  drain.evacuated = index;
}

void apply_drain(Drain& drain, const DrainOrder& order, const UnitHosts& seated, Cycle now) {
  Drain next{.since = now,
             .owner = order.owner,
             .evacuated = drain.evacuated,
             .evacuated_earlier = drain.evacuated_earlier};
  next.owner_rest = order.owner_rest;
  if (const std::optional<ReplicaIndex> index = order.replica) {
    if (*index >= replicas_per_unit) return;
    next.host = order.host.value_or(seated[*index]);
    next.in_place = order.in_place;
    if (next.host == seated[*index]) next.replica = index;
    if (next.is_evacuated(*index)) set_evacuated(next, index);
  } else if (order.host) {
    if (std::ranges::count(seated, *order.host) > 0) return;
    next.host = order.host;
    set_evacuated(next, std::nullopt);
  }
  if (next.subject() == order.replica) drain = next;
}

void follow_move(Drain& drain, ReplicaIndex index, HostId host, bool is_spare, Cycle now,
                 bool is_spare_drained) {
  if (drain.host == host && drain.subject().value_or(index) == index) {
    drain.replica = index;
  } else if (drain.subject() == index && is_spare) {
    drain.replica.reset();
    set_evacuated(drain, index);
  } else if (drain.subject() == index && is_spare_drained) {
    drain.replica.reset();
    if (drain.evacuated != index) set_evacuated(drain, std::nullopt);
  } else if (drain.subject() == index) {
    drain = {
        .since = now, .evacuated = drain.evacuated, .evacuated_earlier = drain.evacuated_earlier};
  }
  if (is_spare) return;
  if (drain.evacuated == index) drain.evacuated.reset();
  drain.evacuated_earlier.value &= static_cast<std::uint8_t>(~(1U << index));
}

// A cycle without a pair says nothing about any one replica, so it makes nobody absent.
void count_poll(GroundState& state, const Poll& poll) {
  Membership& membership = state.membership;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    Member& member = membership.members[index];
    const auto [incarnation, conduct] = poll.turnout[index];
    if (incarnation != Incarnation{} && incarnation != member.incarnation) {
      member = {.incarnation = incarnation, .stable_since = state.cycle};
    }
    if (!poll.obeyed) continue;
    const bool matched = conduct == Conduct::matched;
    member.present = std::exchange(member.matched, matched) || matched;
    if (!member.present) member.stable_since = state.cycle;
  }
  if (!poll.obeyed || poll.obeyed->epoch <= state.epoch) return;
  membership.members[membership.leader].stable_since = state.cycle;
  state.epoch = poll.obeyed->epoch;
  membership.leader = owner_of(state.epoch);
}

// A base has no epoch. Its first is above all of earlier runs, since those had earlier cycles.
void choose_leader(GroundState& state, bool stands_down) {
  Membership& membership = state.membership;
  if (stands_down) membership.members[membership.leader].stable_since = state.cycle;
  const ReplicaIndex leader = next_leader(state, stands_down);
  if (std::exchange(membership.leader, leader) != leader || state.epoch == Epoch{}) {
    state.epoch = next_epoch(state, leader);
  }
}

ReplicaIndex successor_of(const GroundState& state) {
  const Membership& membership = state.membership;
  return std::ranges::min(
      std::array<ReplicaIndex, replicas_per_unit>{0, 1, 2}, {}, [&](ReplicaIndex each) {
        return std::tuple{each == membership.leader, !membership.members[each].present,
                          is_leaving(state, each)};
      });
}

Epoch successor_epoch(const GroundState& state) { return next_epoch(state, successor_of(state)); }

}  // namespace tidal

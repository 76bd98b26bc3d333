#include "core/unit/membership.hpp"

#include <algorithm>
#include <tuple>

namespace tidal {
namespace {

// A replica must be steady this long before it is handed the lead, and twice as long for each
// strike, so a host that keeps stalling is soon left alone.
constexpr std::int64_t probation_cycles = 100;
constexpr std::uint8_t most_strikes = 10;

// But the best of hosts is now and then late for one proposal, and its successor is no better. So a
// few lapses are excused, once there has been time to see that no absence follows.
constexpr std::int64_t excused_probation_cycles = 10;
constexpr std::uint8_t excusable_lapses = 5;

// Both wear off by leading well, or every host would in the end have the most.
constexpr std::uint64_t cycles_per_forgiven_lapse = 200;
constexpr std::uint64_t cycles_per_forgiven_strike = 6'000;

void strike(Member& member) {
  member.excused = false;
  if (member.strikes < most_strikes) ++member.strikes;
}

void depose(Member& member, Cycle cycle) {
  member.steady_since = cycle;
  if (member.lapses >= excusable_lapses) return strike(member);
  ++member.lapses;
  member.excused = true;
}

void credit(Member& leader, Cycle cycle) {
  leader.excused = false;
  if (leader.lapses > 0 && cycle.value % cycles_per_forgiven_lapse == 0) --leader.lapses;
  if (leader.strikes > 0 && cycle.value % cycles_per_forgiven_strike == 0) --leader.strikes;
}

std::int64_t probation_of(const Member& member) {
  if (member.excused) return excused_probation_cycles;
  return probation_cycles << std::min(member.strikes, most_strikes);
}

bool has_been_steady(const Member& member, std::int64_t cycles, Cycle now) {
  return member.present && now - member.steady_since >= cycles;
}

// The host may be a new machine when its drain ends, so its past is forgiven.
void obey(Membership& membership, const DrainOrder& order, Cycle cycle) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    Member& member = membership.members[index];
    if (membership.drain.index == index) member.strikes = member.lapses = 0;
  }
  membership.drain = {order.index, cycle};
}

// Whom the leader hands over to, which is mostly itself.
ReplicaIndex next_leader(const Membership& membership, Cycle cycle) {
  const Member& home = membership.members[preferred_leader];
  if (membership.drain.index != preferred_leader &&
      has_been_steady(home, probation_of(home), cycle)) {
    return preferred_leader;
  }
  if (membership.drain.index != membership.leader) return membership.leader;

  // This host may be switched off, so even a successor with strikes is the better choice.
  for (int place = 1; place < replicas_per_unit; ++place) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const bool steady = has_been_steady(membership.members[index], probation_cycles, cycle);
      if (steady && place_in_line(membership, index) == place) return index;
    }
  }
  return membership.leader;
}

}  // namespace

bool may_obey(const Membership& membership, const DrainOrder& order,
              const std::array<bool, replicas_per_unit>& sound) {
  if (order.seen != membership.drain.since) return false;
  if (!order.index) return true;
  int left = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index != order.index && sound[index]) ++left;
  }
  return *order.index < replicas_per_unit && !membership.drain.index && left == 2;
}

Membership next_membership(Membership membership, const Inputs& inputs) {
  auto& members = membership.members;
  if (inputs.proposer != membership.leader) depose(members[membership.leader], inputs.sample.cycle);
  credit(members[inputs.proposer], inputs.sample.cycle);

  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    Member& member = members[index];
    const bool admitted = inputs.admission && inputs.admission->index == index;
    if (admitted) member.incarnation = inputs.admission->incarnation;
    member.present = inputs.present[index] && !admitted;
    if (!member.present) member.steady_since = inputs.sample.cycle;
    if (!member.present && member.excused) strike(member);
  }

  if (inputs.drain) obey(membership, *inputs.drain, inputs.sample.cycle);
  membership.leader = inputs.proposer;
  membership.leader = next_leader(membership, inputs.sample.cycle);
  return membership;
}

// It serves its probation anew, or the lead would come straight back to the home seat.
void step_aside(Membership& membership, ReplicaIndex index, Cycle cycle) {
  membership.members[index].steady_since = cycle;
  if (membership.leader != index) return;
  const auto next = static_cast<ReplicaIndex>((index + 1) % replicas_per_unit);
  const auto last = static_cast<ReplicaIndex>((index + 2) % replicas_per_unit);
  membership.leader = place_in_line(membership, next) == 1 ? next : last;
}

// A drain was of the host that is leaving.
void vacate(Membership& membership, ReplicaIndex index, ReplicaIndex proposer, Cycle cycle) {
  membership.members[index] = {.steady_since = cycle};
  if (membership.leader == index) membership.leader = proposer;
  if (membership.drain.index == index) membership.drain = {std::nullopt, cycle};
}

int place_in_line(const Membership& membership, ReplicaIndex index) {
  const auto merit = [&](ReplicaIndex each) {
    const Member& member = membership.members[each];
    return std::tuple{each != membership.leader, !member.present, each == membership.drain.index,
                      member.strikes + member.lapses, each};
  };
  int ahead = 0;
  for (ReplicaIndex other = 0; other < replicas_per_unit; ++other) {
    if (merit(other) < merit(index)) ++ahead;
  }
  return ahead;
}

}  // namespace tidal

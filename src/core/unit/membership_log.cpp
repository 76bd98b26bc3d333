#include "core/unit/membership_log.hpp"

#include <utility>

namespace tidal {

MembershipLog::Events MembershipLog::on_step(const Membership& base, const GroundState& proposed) {
  const Facts before = facts_of(base);
  const Facts after = facts_of(proposed.membership);
  Events events;
  for (std::size_t fact = 0; fact < after.size(); ++fact) {
    if (after[fact] == undecided_[fact].value_or(before[fact])) continue;
    events.push_back(event_of(fact, after[fact], proposed.cycle));
    undecided_[fact] = after[fact];
    recorded_in_ = proposed.cycle;
  }
  return events;
}

MembershipLog::Events MembershipLog::on_decision(const GroundState& decided) {
  Events events;
  if (decided.cycle < recorded_in_) return events;
  const Facts facts = facts_of(decided.membership);
  for (std::size_t fact = 0; fact < facts.size(); ++fact) {
    if (std::exchange(undecided_[fact], std::nullopt).value_or(facts[fact]) != facts[fact]) {
      events.push_back(event_of(fact, facts[fact], decided.cycle));
    }
  }
  return events;
}

MembershipLog::Facts MembershipLog::facts_of(const Membership& membership) {
  Facts facts{};
  for (std::size_t index = 0; index < replicas_per_unit; ++index) {
    facts[2 * index] = membership.members[index].present;
    facts[2 * index + 1] = membership.drain.replica == index;
  }
  return facts;
}

Event MembershipLog::event_of(std::size_t fact, bool is_true, Cycle cycle) {
  const EventKind kind = fact % 2 == 0 ? (is_true ? EventKind::present : EventKind::absent)
                                       : (is_true ? EventKind::drained : EventKind::undrained);
  return {cycle, kind, static_cast<ReplicaIndex>(fact / 2)};
}

}  // namespace tidal

// Records who has become absent, present, drained or undrained.
//
// A leader records each change as it proposes it, since it may die before it learns the decision.
// But a takeover can replace that step. The record would then say for ever that a replica was
// absent which the unit never thought so. So the leader takes back what was not decided.
#pragma once

#include <array>
#include <optional>

#include "core/unit/output.hpp"
#include "core/wire/ground_state.hpp"

namespace tidal {

class MembershipLog {
 public:
  using Events = Bounded<Event, 2 * replicas_per_unit>;

  Events on_step(const Membership& base, const GroundState& proposed);
  Events on_decision(const GroundState& decided);

 private:
  // That the replica is present, or that it is drained, for each replica in turn.
  using Facts = std::array<bool, Events::capacity>;

  static Facts facts_of(const Membership& membership);
  static Event event_of(std::size_t fact, bool is_true, Cycle cycle);

  std::array<std::optional<bool>, Events::capacity> undecided_{};  // as recorded
  Cycle recorded_in_;
};

}  // namespace tidal

// Which orders the law goes by. A revision starts in the cycle of the entry that holds it, unless
// the unit has deputies.
//
// A deputy may be the only replica that has stepped the last entries, and those are lost if it dies
// along with the turbine's log. So with deputies a revision starts `delay_cycles` later, which is
// the horizon. A vote of that cycle is obeyed only if there has been a pair since the entry, so two
// members have the revision, and every later base has it too. The end of a hold and a switch of law
// wait as long.
#pragma once

#include <algorithm>

#include "core/wire/ground_state.hpp"

namespace tidal {

// The orders of the newest revision, which may not have started yet.
inline Outgoing newest_orders(const GroundState& state) {
  const SetpointState& newest = state.setpoint_state;
  return {state.cycle + (newest.delay_cycles.value - 1), newest.version.revision, newest.in_force,
          state.is_held()};
}

// A step calls this last, with the `newest_orders` from before its note.
inline void keep_outgoing(GroundState& state, const Outgoing& before) {
  auto& outgoing = state.outgoing.value;
  outgoing.erase_if([&](const Outgoing& each) { return each.until < state.cycle; });
  const bool is_replaced = before.revision != state.setpoint_state.version.revision ||
                           (before.is_held && !state.is_held());
  if (is_replaced && before.until >= state.cycle && !outgoing.full()) outgoing.push_back(before);
}

inline Revision revision_in_force(const GroundState& state) {
  const auto& outgoing = state.outgoing.value;
  return outgoing.empty() ? state.setpoint_state.version.revision : outgoing.front().revision;
}

inline const Orders& orders_in_force(const GroundState& state) {
  const auto& outgoing = state.outgoing.value;
  return outgoing.empty() ? state.setpoint_state.in_force : outgoing.front().orders;
}

inline bool is_hold_in_force(const GroundState& state) {
  return state.is_held() || std::ranges::any_of(state.outgoing.value, &Outgoing::is_held);
}

inline bool is_configuration_in_force(const GroundState& state) {
  return state.setpoint_state.delay_cycles.value == 0 || state.cycle >= state.configuration().since;
}

}  // namespace tidal

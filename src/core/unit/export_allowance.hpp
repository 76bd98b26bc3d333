// A turbine's part of the farm's export limit.
//
// Its *share* is a setpoint, and so is saved. The shares sum to no more than the limit, which keeps
// the farm under it with no gateway alive. But turbines in a weak flow cannot use their shares. So
// a gateway that watches the farm's output grants each turbine an *allowance*, which overrides the
// share. That is a lease: it is replicated but never saved, and lapses unless it is renewed.
//
// Neither touches the turbine's own power limit. The control law gets whichever is lower.
#pragma once

#include <algorithm>
#include <utility>

#include "core/unit/in_force.hpp"

namespace tidal {

inline auto rank_of(const Allowance& allowance) {
  return std::pair{allowance.order, allowance.priority};
}

// A gateway cannot displace the allowance of a higher order, or else of a higher priority, until
// that has lapsed. Nor can it serve an older order than that of the share.
inline bool may_grant(const GroundState& state, const Allowance& allowance, Cycle cycle) {
  const Allowance last = state.allowance.value_or(Allowance{});
  return allowance.power_w >= 0 && allowance.order >= state.setpoint_state.export_order &&
         allowance.until >= cycle && (rank_of(allowance) >= rank_of(last) || last.until < cycle);
}

inline void grant(GroundState& state, Allowance allowance) {
  if (!may_grant(state, allowance, state.cycle)) return;
  allowance.until = std::min(allowance.until, state.cycle + limits::allowance_cycles);
  state.allowance = allowance;
}

inline void drop_spent_allowance(GroundState& state) {
  std::optional<Allowance>& last = state.allowance;
  if (last && state.cycle > last->until + last->hold_cycles) last.reset();
}

// What the share and the allowance leave the turbine in the state's cycle.
inline std::int32_t export_cap_w(const GroundState& state) {
  const std::int32_t share_w =
      orders_in_force(state).setpoints.export_share_w.value_or(no_export_share);
  const std::optional<Allowance>& allowance = state.allowance;
  if (!allowance) return share_w;
  const bool has_lapsed = state.cycle > allowance->until;
  return has_lapsed ? std::min(share_w, allowance->power_w) : allowance->power_w;
}

inline std::optional<std::int32_t> export_cap_for_law(const GroundState& state) {
  const std::int32_t cap_w = export_cap_w(state);
  return cap_w != no_export_share ? std::optional{cap_w} : std::nullopt;
}

// The setpoints that the control law gets in the state's cycle.
inline Setpoints effective_setpoints(const GroundState& state) {
  Setpoints setpoints = orders_in_force(state).setpoints;
  setpoints.power_limit_w = std::min(setpoints.power_limit_w, export_cap_w(state));
  if (is_hold_in_force(state)) setpoints.run = false;
  return setpoints;
}

}  // namespace tidal

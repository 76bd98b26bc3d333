// A gateway may be the only node that remembers a stop which the turbine's disk has lost
// (core/actuator/proof.hpp). So before a restarted turbine obeys anything, its replicas ask the
// gateways in their reports, and the leader does not yet note that the run is saved.
//
// A gateway that has seen such a stop *disputes* the run, until its request has made the turbine
// latch again. One that says nothing for 0.3 s counts as dead, so no restart needs a gateway.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "core/unit/outlook.hpp"

namespace tidal {

class RunChecks {
 public:
  void add(GatewayIndex gateway, const RunCheck& check) {
    if (gateway >= limits::gateways || check.run != run_ || !is_open_) return;
    wakes_left_[gateway] = check.has_lost_latch ? dispute_wakes : 0;
    check.has_lost_latch ? disputing_.insert(gateway) : disputing_.erase(gateway);
  }

  // Call once in each cycle, with the state that the replica votes for.
  void advance(const Outlook& replica, const GroundState& state) {
    const ActuatorFeedback& turbine = replica.sample.feedback;
    const RunId run = state.setpoint_state.turbine_run.id;
    is_open_ = !state.is_run_saved && run != RunId{} && turbine.accepted_cycle == Cycle{} &&
               !turbine.latch.needs_restart();
    if (!is_open_) return;
    if (std::exchange(run_, run) != run) begin(replica, state.setpoint_state.seal);
    for (GatewayIndex gateway = 0; gateway < limits::gateways; ++gateway) {
      int& left = wakes_left_[gateway];
      if (left > 0 && --left == 0) disputing_.erase(gateway);
    }
  }

  [[nodiscard]] bool awaits_a_gateway() const {
    return is_open_ && std::ranges::max(wakes_left_) > 0;
  }
  [[nodiscard]] bool is_disputed() const { return is_open_ && !disputing_.empty(); }

  // The leader may be cut off from the gateway that a peer hears.
  [[nodiscard]] bool may_admit(const Outlook& replica) const {
    const auto disputes = [&](ReplicaIndex peer) {
      return replica.heard.from(peer).is_run_disputed.value;
    };
    return !awaits_a_gateway() && std::ranges::none_of(replica.topology.peers, disputes);
  }

 private:
  static constexpr int patience_wakes = 3 * limits::report_period_cycles;
  static constexpr int dispute_wakes = 500;  // its gateway may stall as it saves the audit entry

  // A gateway that has yet to vouch for a hold looks for a lost stop anyway.
  void begin(const Outlook& replica, const Seal& seal) {
    wakes_left_ = {};
    disputing_ = {};
    for (const NodeId each : replica.topology.gateways) {
      const auto gateway = static_cast<GatewayIndex>(each.unit);
      if (gateway >= limits::gateways) continue;
      const bool is_yet_to_vouch =
          seal.is_held && seal.owes(gateway) && !seal.vouched.contains(gateway);
      if (!is_yet_to_vouch) wakes_left_[gateway] = patience_wakes;
    }
  }

  RunId run_{};
  bool is_open_ = false;  // that run awaits its admission
  GatewaySet disputing_;
  std::array<int, limits::gateways> wakes_left_{};
};

}  // namespace tidal

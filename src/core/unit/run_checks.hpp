// A gateway may be the only node that remembers a stop which the turbine's disk has lost
// (core/actuator/proof.hpp). So before a restarted turbine obeys anything, its replicas ask the
// gateways in their reports, and the leader does not yet note that the run is saved.
//
// A gateway *clears* the run, or *disputes* it until its request has made the turbine latch again.
// Silence is no vouch. If the turbine's proof lay on a disk, which may be an old one, and a gateway
// says nothing for 5 s, the unit refutes the run and the turbine latches `unproven`. Retained
// memory cannot be old, so a turbine whose process has only crashed waits just 0.3 s, and needs no
// gateway.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "core/unit/outlook.hpp"

namespace tidal {

class RunChecks {
 public:
  static constexpr Duration patience = 5s;

  void add(GatewayIndex gateway, const RunCheck& check) {
    if (gateway >= limits::gateways || check.run != run_ || !is_open_) return;
    dispute_wakes_left_[gateway] = check.has_lost_latch ? dispute_wakes : 0;
    check.has_lost_latch ? cleared_.erase(gateway) : cleared_.insert(gateway);
  }

  // Call once in each cycle, with the state that the replica votes for.
  void advance(const Outlook& replica, const GroundState& state) {
    const ActuatorFeedback& turbine = replica.sample.feedback;
    const RunId run = state.setpoint_state.turbine_run.id;
    is_open_ = !state.is_run_saved && run != RunId{} && turbine.accepted_cycle == Cycle{} &&
               !turbine.latch.needs_restart();
    if (!is_open_) return;
    if (std::exchange(run_, run) != run) begin(replica);
    is_retained_ = turbine.has_retained_proof;
    waited_wakes_ = std::min(waited_wakes_ + 1, least_wakes_for_a_disk);
    for (int& left : dispute_wakes_left_) left = std::max(left - 1, 0);
    excuse_those_that_hold(state.setpoint_state.seal);
    // This replica may be cut off from a gateway that a peer hears.
    for (const ReplicaIndex peer : replica.topology.peers) {
      const Heartbeat& heard = replica.heard.from(peer);
      if (heard.checked_run == run_)
        cleared_.bits |= heard.run_cleared_by.without(disputing()).bits;
    }
  }

  [[nodiscard]] RunId run() const { return run_; }
  [[nodiscard]] GatewaySet cleared() const { return cleared_; }
  [[nodiscard]] bool is_disputed() const { return is_open_ && !disputing().empty(); }

  [[nodiscard]] bool awaits_a_gateway() const {
    const bool needs_none = is_retained_ && waited_wakes_ >= wakes_for_memory;
    return is_disputed() || (is_open_ && !needs_none && !asked_.without(cleared_).empty());
  }

  [[nodiscard]] bool may_admit(const Outlook& replica) const {
    return !awaits_a_gateway() && !is_disputed_at_a_peer(replica);
  }

  // A gateway that disputes the run is left to refute it, since it also records why.
  [[nodiscard]] bool must_refute(const Outlook& replica) const {
    return awaits_a_gateway() && !is_disputed() && !is_disputed_at_a_peer(replica) &&
           waited_wakes_ >= least_wakes_for_a_disk && replica.now - began_ >= patience;
  }

 private:
  static constexpr int wakes_for_memory = 3 * limits::report_period_cycles;
  // Time in which this replica was paused is no gateway's silence.
  static constexpr int least_wakes_for_a_disk = 10 * limits::report_period_cycles;
  static constexpr int dispute_wakes = 500;  // its gateway may stall as it saves the audit entry

  void begin(const Outlook& replica) {
    began_ = replica.now;
    waited_wakes_ = 0;
    dispute_wakes_left_ = {};
    asked_ = cleared_ = {};
    for (const NodeId each : replica.topology.gateways) {
      if (each.unit < limits::gateways) asked_.insert(static_cast<GatewayIndex>(each.unit));
    }
  }

  // A hold does not end before such a gateway has looked for a lost stop, or is left out by name.
  void excuse_those_that_hold(const Seal& seal) {
    if (seal.is_held) asked_ = asked_.without(seal.owed_to.without(seal.vouched));
  }

  [[nodiscard]] GatewaySet disputing() const {
    GatewaySet gateways;
    for (GatewayIndex each = 0; each < limits::gateways; ++each) {
      if (dispute_wakes_left_[each] > 0) gateways.insert(each);
    }
    return gateways;
  }

  [[nodiscard]] static bool is_disputed_at_a_peer(const Outlook& replica) {
    return std::ranges::any_of(replica.topology.peers, [&](ReplicaIndex peer) {
      return replica.heard.from(peer).is_run_disputed.value;
    });
  }

  RunId run_{};
  bool is_open_ = false;  // that run awaits its admission
  bool is_retained_ = false;
  LocalTime began_;
  int waited_wakes_ = 0;
  GatewaySet asked_;
  GatewaySet cleared_;
  std::array<int, limits::gateways> dispute_wakes_left_{};
};

}  // namespace tidal

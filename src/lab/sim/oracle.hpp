// The judge of a run with whole gateways. Unlike the record checker it watches the run as it
// happens, and so knows which disk had what, and when.
#pragma once

#include "lab/sim/export_oracle.hpp"
#include "lab/sim/key_oracle.hpp"
#include "lab/sim/ledger_oracle.hpp"
#include "lab/sim/witness_oracle.hpp"

namespace tidal::lab::sim {

struct Oracle {
  Oracle(Environment& env, std::deque<GatewayProcess>& gateways) : history(env, gateways) {
    env.on_synced = [this](NodeId replica, const DiskState& disk) {
      const SealedState state = disk.setpoint_state.sealed();
      history.on_synced(replica, state);
      witness.on_synced(replica, state);
    };
    env.queue.every(20ms, [this, &gateways] {
      history.look_at_links();
      witness.tick();
      for (const GatewayProcess& gateway : gateways) export_limit.judge(gateway);
    });
  }

  void observe(const Entry& entry) {
    for (const RevisionAssigned& taken : history.observe(entry)) {
      keys.on_decided(entry.node.unit, taken);
    }
    witness.observe(entry);
  }

  // The disk now holds that copy, or else nothing that can be relied on.
  void on_disk_destroyed(NodeId node, std::optional<int> copy) {
    history.on_disk_destroyed(node);
    witness.on_disk_destroyed(node, copy);
    if (!node.is_gateway()) return;
    ledger.on_disk_destroyed();
    keys.on_gateway_disk_destroyed();
  }

  TrueHistory history;
  WitnessOracle witness{history};
  KeyOracle keys{history};
  LedgerOracle ledger{history};
  ExportOracle export_limit{history};
};

}  // namespace tidal::lab::sim

// A unit's sure clocks, side by side at each instant at which the shells read them.
#pragma once

#include <map>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {

struct SureClock {
  ReplicaIndex index = 0;
  ArrayTime time;
};

using SureClocks = Bounded<SureClock, turbine_node_index + 1>;

inline std::map<TrueTime, SureClocks> sure_clocks(const UnitRun& run) {
  std::map<TrueTime, SureClocks> instants;
  for (const auto& probe : run.evidence.probes) {
    if (probe.state != ClockState::synchronized || !run.holders.is_by_holder(probe)) continue;
    SureClocks& clocks = instants[probe.at];
    if (!clocks.full()) clocks.push_back({probe.index, probe.time});
  }
  return instants;
}

}  // namespace tidal::lab

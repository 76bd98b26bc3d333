// Which core each real-time thread is pinned to, and which core a replica falls back to.
//
// A stalled core should look to a unit like one failed replica. So a unit's replicas get different
// cores, and turbines get cores of their own. Units of one phase wake together, so they are spread
// across the cores. A fifth of the cores, and any that a small array does not need, are
// housekeeping cores, for disks, gateways and records. On a machine too small for all this, every
// core is shared.
#pragma once

#include <map>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "os/realtime.hpp"

namespace tidal {

struct CorePlan {
  std::map<NodeId, os::Core> core_of;
  std::map<NodeId, os::Core> fallback_of;  // of each replica for which a second core is available
  std::vector<os::Core> housekeeping;
};

// A replica moved to its fallback core, or back.
struct CoreMove {
  TrueTime at;  // the move had taken effect by this time
  Instance node;
  os::Core from = 0;
  os::Core to = 0;
};

// `nodes` are the replicas and turbines that may run on this machine.
CorePlan plan_cores(const Schedule& schedule, std::vector<NodeId> nodes,
                    const std::vector<os::Core>& cores);

}  // namespace tidal

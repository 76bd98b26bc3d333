// Which core each lane and each station is pinned to, and which core a lane falls back to.
//
// A stalled core should look to a unit like one failed replica. So lanes that share a core have as
// few units in common as possible, and stations get cores of their own, over which those of one
// phase are spread. A fifth of the cores or more, and any that a small array does not need, are
// housekeeping cores, for disks, gateways and records. On a machine too small for all this, every
// core is shared.
#pragma once

#include <map>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "os/realtime.hpp"

namespace tidal {

// Lanes and stations are known by their addresses.
struct CorePlan {
  std::map<Address, os::Core> core_of;
  std::map<Address, os::Core> fallback_of;  // of each lane for which a second core is available
  std::vector<os::Core> housekeeping;
  std::vector<os::Core> relief;  // half of those, which may each take in a lane for a while
};

// A replica moved to its fallback core, or back.
struct CoreMove {
  TrueTime at;  // the move had taken effect by this time
  Instance node;
  os::Core from = 0;
  os::Core to = 0;
};

// `nodes` are all that may run on this machine.
CorePlan plan_cores(const Schedule& schedule, const std::vector<Instance>& nodes,
                    const std::vector<os::Core>& cores);

}  // namespace tidal

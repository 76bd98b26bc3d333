// Which core each cycle's thread is pinned to, and where a replica can go if that core fails it.
//
// A core that stalls should look to a unit like one failed replica, so a unit's replicas get
// different cores, and turbines get cores of their own. Units of one phase wake together, so they
// are dealt out across the cores. A fifth of the cores, and any that a small array does not need,
// are left for disks, gateways and records. A machine too small for all that shares every core.
#pragma once

#include <map>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "os/realtime.hpp"

namespace tidal {

struct CorePlan {
  std::map<NodeId, os::Core> core_of;
  std::map<NodeId, os::Core> fallback_of;  // a replica's second core, if there is one to be had
  std::vector<os::Core> housekeeping;
};

// A replica went to its refuge, or came home.
struct CoreMove {
  TrueTime at;  // by when it had
  Instance node;
  os::Core from = 0;
  os::Core to = 0;
};

// `nodes` are the replicas and turbines that may run on this machine.
CorePlan plan_cores(const Schedule& schedule, std::vector<NodeId> nodes,
                    const std::vector<os::Core>& cores);

}  // namespace tidal

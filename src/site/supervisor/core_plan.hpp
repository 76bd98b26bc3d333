// The home core of each controller and each station.
//
// A stalled core should look to a unit like one failed replica. So a group's controllers have
// different homes, and stations get cores of their own, over which those of one phase are spread.
// A fifth of the cores or more, and any that a small array does not need, are housekeeping cores,
// for disks, gateways and records. On a machine too small for all this, every core is shared.
#pragma once

#include <map>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "os/realtime.hpp"

namespace tidal {

struct CorePlan {
  std::map<Address, os::Core> core_of;
  std::vector<os::Core> housekeeping;
  // Among these the kernel places a controller that is late (os/cycle_thread.hpp). They are all but
  // the stations' cores and the first half of the housekeeping ones.
  std::vector<os::Core> roaming;
};

// `nodes` are all that may run on this machine.
CorePlan plan_cores(const Schedule& schedule, const std::vector<Instance>& nodes,
                    const std::vector<os::Core>& cores);

}  // namespace tidal

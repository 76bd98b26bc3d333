// The machine's floor: Tidal's processes, cores, priorities, wake-ups and eight datagrams a
// turbine-cycle, with no protocol, clock, law or record. What this misses or burns, Tidal must too.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal::bench {

// Runs `nodes` on this machine, and gives their figures over `duration` after `warm_up`.
nlohmann::ordered_json run_skeleton(const Schedule& schedule, const std::vector<NodeId>& nodes,
                                    Duration warm_up, Duration duration);

}  // namespace tidal::bench

// How much one direction of each link may carry in a cycle, whatever has failed. The links enforce
// it (core/link/link_credit.hpp), and the planner adds it up to the rate that each machine needs.
// All sizes are of UDP payload, on each network.
//
// A group of one has a budget only between its station and its controllers, and that is for its
// backlogs. Its unit's own quotas bound all else that it sends (core/base/limits.hpp).
#pragma once

#include "core/base/group.hpp"
#include "core/schedule/array_config.hpp"

namespace tidal {

// `from` and `to` are nodes, and `units` is the size of the group whose rows the link carries. That
// is zero between the controllers of two groups, and between a gateway and a monitor.
LinkBudget link_budget(const ArrayConfig& config, TurbineId units, NodeId from, NodeId to);

struct LinkLoad {
  double bytes = 0;
  double datagrams = 0;
};

// What a machine must allow for that link in each cycle: its budget. For a group of one it is the
// calm traffic, a copy of each sample and vote, and the backlogs.
LinkLoad load_to_allow(const ArrayConfig& config, TurbineId units, NodeId from, NodeId to);

}  // namespace tidal

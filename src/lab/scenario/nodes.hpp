// Sets of nodes, as faults take them.
#pragma once

#include <vector>

#include "schedule/schedule.hpp"

namespace tidal::lab {

using Nodes = std::vector<NodeId>;  // sorted, without repeats

// Puts them in order, and drops repeats.
Nodes as_set(std::vector<NodeId> nodes);

bool contains(const Nodes& nodes, NodeId node);

// The turbines whose units these nodes belong to.
std::vector<TurbineId> turbines_of(const Nodes& nodes);

// Every replica, turbine and gateway.
Nodes all_nodes(const Schedule& schedule);

}  // namespace tidal::lab

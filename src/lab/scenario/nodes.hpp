// Sets of nodes, as faults take them. A fault is aimed at instances, since a seat may have a
// process on each of several hosts.
#pragma once

#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal::lab {

// Both are sorted, without repeats.
using Nodes = std::vector<NodeId>;
using Instances = std::vector<Instance>;

// Puts them in order, and drops repeats.
Instances as_set(std::vector<Instance> instances);

bool contains(const Instances& instances, Instance instance);

Nodes nodes_of(const Instances& instances);
std::vector<HostId> hosts_of(const Instances& instances);

// The turbines whose units these belong to.
std::vector<TurbineId> turbines_of(const Instances& instances);

// Those that are this turbine, or its replicas.
Instances in_unit(const Instances& instances, TurbineId turbine);

// Every turbine, gateway and monitor, and every replica on each host that may come to run it.
Instances all_instances(const Schedule& schedule);

// Every replica, turbine and gateway.
Nodes all_nodes(const Schedule& schedule);

}  // namespace tidal::lab

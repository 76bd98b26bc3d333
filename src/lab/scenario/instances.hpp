// Sets of nodes and of instances. Faults are aimed at instances, because one replica index may have
// a process on each of several hosts.
#pragma once

#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal::lab {

// Both are sorted, without repeats.
using Nodes = std::vector<NodeId>;
using Instances = std::vector<Instance>;

// Sorts the instances and removes repeats.
Instances as_set(std::vector<Instance> instances);

bool contains(const Instances& instances, Instance instance);

std::vector<HostId> hosts_of(const Instances& instances);

// The turbines whose units these belong to.
std::vector<TurbineId> turbines_of(const Instances& instances);

// The instances that are this turbine or its replicas.
Instances in_unit(const Instances& instances, TurbineId turbine);

// Groups the instances that stall together: those of each host, the plant, and each gateway.
std::vector<Instances> by_machine(const Instances& instances);

// Every station, gateway and monitor, and every controller on each host that may come to run it.
Instances all_instances(const Schedule& schedule);

// Every controller, station and gateway.
Nodes all_nodes(const Schedule& schedule);

// Converts between a group's nodes and the parts of units that they run: replicas and turbines.
// Gateways and monitors are both. It covers retired units too.
class GroupTable {
 public:
  // The last of a run's plans has every group.
  explicit GroupTable(const Schedule& last);

  [[nodiscard]] Instance node_of(Instance part) const;
  [[nodiscard]] Instances nodes_of(const Instances& parts) const;
  [[nodiscard]] Instances parts_of(const Instances& nodes) const;

 private:
  std::vector<Group> groups_;  // by unit
};

}  // namespace tidal::lab

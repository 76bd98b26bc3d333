#include "lab/scenario/instances.hpp"

#include <algorithm>
#include <map>

namespace tidal::lab {
namespace {

template <typename T>
std::vector<T> sorted_uniquely(std::vector<T> items) {
  std::sort(items.begin(), items.end());
  items.erase(std::unique(items.begin(), items.end()), items.end());
  return items;
}

}  // namespace

Instances as_set(std::vector<Instance> instances) { return sorted_uniquely(std::move(instances)); }

bool contains(const Instances& instances, Instance instance) {
  return std::binary_search(instances.begin(), instances.end(), instance);
}

std::vector<HostId> hosts_of(const Instances& instances) {
  std::vector<HostId> hosts;
  for (const Instance instance : instances) {
    if (instance.host != no_host) hosts.push_back(instance.host);
  }
  return sorted_uniquely(std::move(hosts));
}

std::vector<TurbineId> turbines_of(const Instances& instances) {
  std::vector<TurbineId> turbines;
  for (const Instance instance : instances) {
    if (instance.node.is_in_unit()) turbines.push_back(instance.node.unit);
  }
  return sorted_uniquely(std::move(turbines));
}

Instances in_unit(const Instances& instances, TurbineId turbine) {
  return {std::ranges::lower_bound(instances, NodeId::replica(turbine, 0), {}, &Instance::node),
          std::ranges::upper_bound(instances, NodeId::turbine(turbine), {}, &Instance::node)};
}

std::vector<Instances> by_machine(const Instances& instances) {
  std::map<std::size_t, Instances> machines;
  for (const Instance instance : instances) {
    // The plant comes after the hosts, and then the gateways.
    const std::size_t gateway = instance.node.is_gateway() ? 1U + instance.node.unit : 0;
    machines[instance.host + gateway].push_back(instance);
  }
  std::vector<Instances> groups;
  groups.reserve(machines.size());
  for (auto& [machine, group] : machines) groups.push_back(std::move(group));
  return groups;
}

Instances all_instances(const Schedule& schedule) {
  Instances instances;
  for (const NodeId node : all_nodes(schedule)) {
    std::ranges::copy(schedule.instances_of(node), std::back_inserter(instances));
  }
  for (const Location& spare : schedule.spares) {
    instances.push_back(schedule.planned(NodeId::monitor(spare.host)));
  }
  return as_set(std::move(instances));
}

Nodes all_nodes(const Schedule& schedule) {
  Nodes nodes;
  for (const Group& group : schedule.groups()) {
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index)
      nodes.push_back({group.first, index});
  }
  for (std::size_t index = 0; index < schedule.gateways.size(); ++index) {
    nodes.push_back(NodeId::gateway(static_cast<std::uint16_t>(index)));
  }
  return sorted_uniquely(std::move(nodes));
}

GroupTable::GroupTable(const Schedule& last) {
  for (const UnitPlan& unit : last.units) groups_.push_back(unit.group);
}

Instance GroupTable::node_of(Instance part) const {
  return part.node.is_in_unit() ? groups_[part.node.unit].node_of(part) : part;
}

Instances GroupTable::nodes_of(const Instances& parts) const {
  Instances nodes;
  for (const Instance part : parts) nodes.push_back(node_of(part));
  return as_set(std::move(nodes));
}

Instances GroupTable::parts_of(const Instances& nodes) const {
  Instances parts;
  for (const auto& [node, host] : nodes) {
    const TurbineId size = node.is_in_unit() ? groups_[node.unit].size : 1;
    for (TurbineId unit = node.unit; unit < node.unit + size; ++unit) {
      parts.push_back({{unit, node.index}, host});
    }
  }
  return as_set(std::move(parts));
}

}  // namespace tidal::lab

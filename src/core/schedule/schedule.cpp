#include "core/schedule/schedule.hpp"

#include <algorithm>

namespace tidal {

std::vector<NodeId> Schedule::replicas_on(HostId host) const {
  std::vector<NodeId> replicas;
  for (const TurbineId turbine : config.turbines_in_service()) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (units[turbine].replicas[index].host == host) replicas.push_back({turbine, index});
    }
  }
  return replicas;
}

std::vector<Group> Schedule::groups() const {
  std::vector<Group> all;
  for (const TurbineId turbine : config.turbines_in_service()) {
    if (all.empty() || all.back() != units[turbine].group) all.push_back(units[turbine].group);
  }
  return all;
}

std::vector<NodeId> Schedule::controllers_on(HostId host) const {
  std::vector<NodeId> controllers;
  for (const Group& group : groups()) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (units[group.first].replicas[index].host == host)
        controllers.push_back({group.first, index});
    }
  }
  return controllers;
}

Instance Schedule::initial_instance(NodeId node) const {
  if (!node.is_replica()) return planned(node);
  const ReplicaPlan& replica = units[node.unit].replicas[node.index];
  return {node, replica.previous ? replica.previous->host : replica.host};
}

Bounded<Instance, limits::hosts_per_replica> Schedule::instances_of(NodeId node) const {
  Bounded<Instance, limits::hosts_per_replica> instances;
  instances.push_back(planned(node));
  if (!node.is_replica()) return instances;
  const std::optional<Location>& previous = units[node.unit].replicas[node.index].previous;
  if (previous) instances.push_back({node, previous->host});
  for (const Location& spare : spares) instances.push_back({node, spare.host});
  return instances;
}

std::uint16_t Schedule::station_of(TurbineId turbine) const {
  const auto next = std::ranges::upper_bound(stations, turbine, {}, &StationPlan::first);
  return static_cast<std::uint16_t>(next - stations.begin() - 1);
}

std::optional<Address> Schedule::on_network(Address address, NetworkIndex network) const {
  if (network == 0) return address;
  const auto second = second_ips.find(address.ip);
  if (second == second_ips.end()) return std::nullopt;
  return Address{second->second, address.port};
}

NetworkAddresses Schedule::on_each_network(Address address) const {
  NetworkAddresses addresses;
  addresses.push_back(address);
  if (const auto second = on_network(address, 1)) addresses.push_back(*second);
  return addresses;
}

Address Schedule::address_of(Instance instance) const {
  const auto [node, host] = instance;
  if (node.is_gateway()) return gateways[node.unit];
  if (node.is_turbine()) return units[stations[station_of(node.unit)].first].turbine_address;
  if (node.is_replica()) {
    const ReplicaPlan& replica = units[node.unit].replicas[node.index];
    if (host == replica.host) return replica.address;
    if (replica.previous && host == replica.previous->host) return replica.previous->address;
  }
  const auto spare = std::ranges::find(spares, host, &Location::host);
  ensure(spare != spares.end(), "a node has no instance on that host");
  const std::size_t port_offset = node.is_monitor() ? 0 : 1 + units[node.unit].group_number;
  return {spare->address.ip, static_cast<std::uint16_t>(spare->address.port + port_offset)};
}

}  // namespace tidal

#include "core/schedule/schedule.hpp"

#include <algorithm>

namespace tidal {

bool ArrayConfig::in_service(TurbineId turbine) const {
  return turbine < turbines && !std::ranges::binary_search(retired_turbines, turbine);
}

std::vector<TurbineId> ArrayConfig::turbines_in_service() const {
  std::vector<TurbineId> found;
  for (TurbineId turbine = 0; turbine < turbines; ++turbine) {
    if (in_service(turbine)) found.push_back(turbine);
  }
  return found;
}

std::vector<HostId> ArrayConfig::hosts_that_are(HostRole role) const {
  std::vector<HostId> found;
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    if (hosts[host].role == role) found.push_back(static_cast<HostId>(host));
  }
  return found;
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

Address Schedule::address_of(Instance instance) const {
  const auto [node, host] = instance;
  if (node.is_gateway()) return gateways[node.unit];
  if (node.is_turbine()) return units[node.unit].turbine_address;
  if (node.is_replica()) {
    const ReplicaPlan& replica = units[node.unit].replicas[node.index];
    if (host == replica.host) return replica.address;
    if (replica.previous && host == replica.previous->host) return replica.previous->address;
  }
  const auto spare = std::ranges::find(spares, host, &Location::host);
  ensure(spare != spares.end(), "a node has no instance on that host");
  const int further = node.is_monitor() ? 0 : node.unit + 1;
  return {spare->address.ip, static_cast<std::uint16_t>(spare->address.port + further)};
}

}  // namespace tidal

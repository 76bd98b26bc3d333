#include "os/supervisor/launch.hpp"

#include <algorithm>
#include <numeric>
#include <set>

namespace tidal::os {
namespace {

std::vector<std::uint16_t> indexes_below(std::size_t count) {
  std::vector<std::uint16_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), std::uint16_t{0});
  return indexes;
}

}  // namespace

Share Share::whole(const ArrayConfig& config) {
  return {indexes_below(config.hosts.size()), indexes_below(config.plants.size()),
          indexes_below(config.gateways.size())};
}

Share Share::at(const ArrayConfig& config, std::string_view address) {
  Share share = whole(config);
  const auto keep_own = [&](std::vector<std::uint16_t>& indexes, const auto& machines) {
    std::erase_if(indexes, [&](auto index) { return machines[index].ports.address != address; });
  };
  keep_own(share.hosts, config.hosts);
  keep_own(share.plants, config.plants);
  keep_own(share.gateways, config.gateways);
  return share;
}

std::vector<NodeId> Share::nodes(const Schedule& schedule) const {
  std::vector<NodeId> nodes;
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    const UnitPlan& unit = schedule.units[turbine];
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (std::ranges::count(hosts, unit.replicas[index].host) > 0)
        nodes.push_back({turbine, index});
    }
    if (std::ranges::count(plants, unit.plant) > 0) nodes.push_back(NodeId::turbine(turbine));
  }
  for (const std::uint16_t gateway : gateways) nodes.push_back(NodeId::gateway(gateway));
  return nodes;
}

std::vector<Instance> Share::instances(const Schedule& schedule) const {
  const std::set<HostId> here{hosts.begin(), hosts.end()};
  std::vector<Instance> instances;
  for (const NodeId node : Share{{}, plants, gateways}.nodes(schedule)) instances.push_back({node});
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      for (const Instance instance : schedule.instances_of({turbine, index})) {
        if (here.contains(instance.host)) instances.push_back(instance);
      }
    }
  }
  for (const Location& spare : schedule.spares) {
    if (here.contains(spare.host)) instances.push_back({NodeId::monitor(spare.host), spare.host});
  }
  return instances;
}

std::filesystem::path own_folder() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path();
}

}  // namespace tidal::os

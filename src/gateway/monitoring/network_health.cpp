#include "gateway/monitoring/network_health.hpp"

#include <map>
#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

// Machines go by their IP on network 0, and the lower of a path's two comes first.
using MachineIp = std::uint32_t;
using Paths = std::map<std::pair<MachineIp, MachineIp>, SilentNetworks>;

Paths observed_paths(const ArrayView& array, const Schedule& schedule,
                     std::span<const UnitHosts> replica_hosts, std::uint16_t gateway,
                     LocalTime now) {
  std::vector<MachineIp> hosts;
  hosts.reserve(schedule.config.hosts.size());
  for (const HostConfig& host : schedule.config.hosts) {
    hosts.push_back(parse_ip(host.ports.address).value_or(0));
  }
  Paths paths;
  const auto add = [&](MachineIp one, MachineIp other, std::optional<SilentNetworks> silent) {
    const bool uses_both = schedule.second_ips.contains(one) && schedule.second_ips.contains(other);
    if (silent && one != other && uses_both) paths[std::minmax(one, other)] |= *silent;
  };
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    add(hosts[host], schedule.gateways.at(gateway).ip,
        array.silent_networks_to(static_cast<HostId>(host), now));
  }
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    const auto [first, second, third] = replica_hosts[turbine];
    const std::array machines{hosts[first], hosts[second], hosts[third],
                              schedule.units[turbine].turbine_address.ip};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ReportGist* report = array.fresh_gist(turbine, index, now);
      if (report == nullptr) continue;
      for (std::size_t other = 0; other < machines.size(); ++other) {
        add(machines[index], machines[other], report->links.silent_networks[other]);
      }
    }
  }
  return paths;
}

bool is_silent_on(NetworkIndex network, SilentNetworks silent) {
  return (silent & 1U << network) != 0;
}

// A silent path is blamed on whichever end has the larger share of its paths silent, and then on
// the one with more paths. If they are alike it is blamed on both.
std::set<MachineIp> suspects_on(NetworkIndex network, const Paths& paths) {
  std::map<MachineIp, int> all;
  std::map<MachineIp, int> failed;
  for (const auto& [ends, silent] : paths) {
    for (const MachineIp end : {ends.first, ends.second}) {
      ++all[end];
      if (is_silent_on(network, silent)) ++failed[end];
    }
  }
  const auto suspicion = [&](MachineIp end) {
    return std::pair{1.0 * failed[end] / all[end], all[end]};
  };
  std::set<MachineIp> suspects;
  for (const auto& [ends, silent] : paths) {
    if (!is_silent_on(network, silent)) continue;
    if (suspicion(ends.first) >= suspicion(ends.second)) suspects.insert(ends.first);
    if (suspicion(ends.second) >= suspicion(ends.first)) suspects.insert(ends.second);
  }
  return suspects;
}

NetworkHealth health_on(NetworkIndex network, const Paths& paths, const Schedule& schedule) {
  if (paths.empty()) return {};
  const auto failed = std::ranges::count_if(
      paths, [&](const auto& path) { return is_silent_on(network, path.second); });
  if (failed == 0) return {NetworkState::up};
  if (failed == std::ssize(paths)) return {NetworkState::lost};

  NetworkHealth health{NetworkState::degraded};
  const std::set<MachineIp> suspects = suspects_on(network, paths);
  for (const MachineIp machine : suspects) {
    health.suspects.insert(network == 0 ? machine : schedule.second_ips.at(machine));
  }
  for (std::size_t host = 0; host < schedule.config.hosts.size(); ++host) {
    if (suspects.contains(parse_ip(schedule.config.hosts[host].ports.address).value_or(0))) {
      health.suspect_hosts.insert(static_cast<HostId>(host));
    }
  }
  return health;
}

}  // namespace

std::vector<NetworkHealth> network_health(const ArrayView& array, const Schedule& schedule,
                                          std::span<const UnitHosts> replica_hosts,
                                          std::uint16_t gateway, LocalTime now) {
  if (schedule.second_ips.empty()) return {};
  const Paths paths = observed_paths(array, schedule, replica_hosts, gateway, now);
  return {health_on(0, paths, schedule), health_on(1, paths, schedule)};
}

nlohmann::ordered_json networks_json(const std::vector<NetworkHealth>& networks) {
  auto list = nlohmann::ordered_json::array();
  for (const NetworkHealth& network : networks) {
    std::vector<std::string> addresses;
    std::ranges::transform(network.suspects, std::back_inserter(addresses), format_ip);
    list.push_back({{"network", list.size()},
                    {"state", name_among(network.state, "up", "degraded", "lost", "unknown")},
                    {"suspect_addresses", addresses},
                    {"suspect_hosts", network.suspect_hosts}});
  }
  return list;
}

}  // namespace tidal::gateway

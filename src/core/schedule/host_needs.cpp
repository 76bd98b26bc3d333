#include "core/schedule/host_needs.hpp"

#include <algorithm>
#include <cmath>

namespace tidal {
namespace {

// For each cycle. These were measured on an AMD EPYC VM; see journal/sizing-hosts.md.
struct RunningCost {
  double controller_us;
  double replica_us;
  double controller_mib;
  double replica_mib;
};
constexpr RunningCost built_in_cost{68, 12, 0.6, 0.25};
constexpr RunningCost cost_with_library{102, 32, 1.0, 0.65};
constexpr double supervisor_mib = 32;
constexpr double headroom = 2;

struct HostLoad {
  int controllers = 0;
  int replicas = 0;
};

// Rounded up, to a tenth of a core and a whole MiB.
Capacity capacity_for(HostLoad load, const RunningCost& cost, Duration cycle) {
  const double busy_us = load.controllers * cost.controller_us + load.replicas * cost.replica_us;
  const double used_mib =
      supervisor_mib + load.controllers * cost.controller_mib + load.replicas * cost.replica_mib;
  return {std::ceil(10 * headroom * busy_us / in_us(cycle)) / 10, std::ceil(headroom * used_mib)};
}

// During a stage, a controller that moves runs on both of its hosts.
std::vector<HostLoad> loads_of(const Schedule& schedule) {
  std::vector<HostLoad> loads(schedule.config.hosts.size());
  for (const Group& group : schedule.groups()) {
    const auto add_to = [&](HostId host) {
      ++loads[host].controllers;
      loads[host].replicas += static_cast<int>(group.units().size());
    };
    for (const ReplicaPlan& replica : schedule.units[group.first].replicas) {
      add_to(replica.host);
      if (replica.previous) add_to(replica.previous->host);
    }
  }
  const HostLoad busiest{std::ranges::max(loads, {}, &HostLoad::controllers).controllers,
                         std::ranges::max(loads, {}, &HostLoad::replicas).replicas};
  for (const Location& spare : schedule.spares) loads[spare.host] = busiest;
  return loads;
}

}  // namespace

std::vector<HostNeeds> host_needs_of(const Schedule& schedule) {
  const Duration cycle = schedule.config.timing.cycle;
  std::vector<HostNeeds> needs;
  for (const HostLoad load : loads_of(schedule)) {
    needs.push_back(load.controllers == 0
                        ? HostNeeds{}
                        : HostNeeds{capacity_for(load, built_in_cost, cycle),
                                    capacity_for(load, cost_with_library, cycle)});
  }
  return needs;
}

}  // namespace tidal

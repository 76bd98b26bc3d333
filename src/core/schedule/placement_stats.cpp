#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <span>

#include "core/schedule/plan.hpp"

namespace tidal {
namespace {

// Each remaining host must give up the replicas that it has beyond its planned load. Where loads
// differ by one, the planner could have given the higher load to any host of the zone.
int moves_for_even_load(const Schedule& schedule, const PlacementStats& stats) {
  const std::vector<HostConfig>& hosts = schedule.config.hosts;
  std::vector<int> before(hosts.size());
  const TurbineId old_turbines = schedule.config.earlier_stages.back().turbines;
  for (const UnitPlan& unit : std::span{schedule.units}.first(old_turbines)) {
    if (unit.retired) continue;
    for (const ReplicaPlan& replica : unit.replicas)
      ++before[replica.previous ? replica.previous->host : replica.host];
  }
  int moves = 0;
  std::map<std::string, std::array<std::multiset<int>, 2>> zones;  // loads before, and after
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    if (hosts[host].role != HostRole::active) {
      moves += before[host];
      continue;
    }
    zones[hosts[host].zone][0].insert(before[host]);
    zones[hosts[host].zone][1].insert(stats.hosts[host].replicas);
  }
  for (const auto& [zone, loads] : zones) {
    moves =
        std::inner_product(loads[0].begin(), loads[0].end(), loads[1].begin(), moves, std::plus{},
                           [](int was, int now) { return std::max(0, was - now); });
  }
  return moves;
}

// New hosts are filled by new units, and by replicas that move. If a new unit has two replicas on
// new hosts, one pair of those hosts shares it, and if it has three, three pairs do. `worst_pair`
// limits that sharing, and the rest of the load must come from moves.
int moves_for_worst_pair(const Schedule& schedule, const PlacementStats& stats) {
  const ArrayConfig& config = schedule.config;
  if (config.worst_pair == 0) return 0;
  const EarlierStage& earlier = config.earlier_stages.back();
  int new_hosts = 0;
  int replicas = 0;
  for (const HostStats& host : std::span{stats.hosts}.subspan(earlier.roles.size())) {
    if (host.replicas > 0) ++new_hosts;
    replicas += host.replicas;
  }
  const int new_units = config.turbines - earlier.turbines;
  const int room = config.worst_pair * new_hosts * (new_hosts - 1) / 2;
  const int seconds = std::min(room, new_units);
  const int thirds = std::min((room - seconds) / 2, new_units);
  return std::max(0, replicas - new_units - seconds - thirds);
}

}  // namespace

int fewest_moves(const Schedule& schedule) {
  const PlacementStats stats = placement_stats_of(schedule);
  return std::max(moves_for_even_load(schedule, stats), moves_for_worst_pair(schedule, stats));
}

PlacementStats placement_stats_of(const Schedule& schedule) {
  const std::size_t active = schedule.config.hosts_that_are(HostRole::active).size();
  PlacementStats stats{.hosts = std::vector<HostStats>(schedule.config.hosts.size()),
                       .host_pairs = active * (active - 1) / 2};
  std::map<std::pair<HostId, Duration>, int> in_phase;
  std::map<std::pair<HostId, HostId>, int> shared;
  for (const UnitPlan& unit : schedule.units) {
    if (unit.retired) continue;
    ++stats.hosts[unit.replicas[0].host].leaders;
    for (const ReplicaPlan& replica : unit.replicas) {
      HostStats& host = stats.hosts[replica.host];
      ++host.replicas;
      if (replica.previous) ++stats.moves;
      host.most_in_one_phase =
          std::max(host.most_in_one_phase, ++in_phase[{replica.host, unit.phase}]);
      for (const ReplicaPlan& other : unit.replicas) {
        if (other.host <= replica.host) continue;
        stats.worst_pair = std::max(stats.worst_pair, ++shared[{replica.host, other.host}]);
      }
    }
  }
  for (const Group& group : schedule.groups()) {
    for (const ReplicaPlan& replica : schedule.units[group.first].replicas) {
      ++stats.hosts[replica.host].controllers;
    }
  }
  stats.sharing_pairs = shared.size();
  return stats;
}

}  // namespace tidal

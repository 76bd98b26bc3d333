#include "core/schedule/figures.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <span>

namespace tidal {
namespace {

// Hosts that stay must shed what they have above the load that the plan gives them. Where loads
// differ by one, the planner could have given the higher to any host of the zone.
int moves_for_even_load(const Schedule& schedule, const Figures& figures) {
  const std::vector<HostConfig>& hosts = schedule.config.hosts;
  std::vector<int> held(hosts.size());
  const TurbineId old_turbines = schedule.config.earlier_stages.back().turbines;
  for (const UnitPlan& unit : std::span{schedule.units}.first(old_turbines)) {
    if (unit.retired) continue;
    for (const ReplicaPlan& index : unit.replicas)
      ++held[index.previous ? index.previous->host : index.host];
  }
  int moves = 0;
  std::map<std::string, std::array<std::multiset<int>, 2>> zones;  // loads before, and after
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    if (hosts[host].role != HostRole::active) {
      moves += held[host];
      continue;
    }
    zones[hosts[host].zone][0].insert(held[host]);
    zones[hosts[host].zone][1].insert(figures.hosts[host].replicas);
  }
  for (const auto& [zone, loads] : zones) {
    moves =
        std::inner_product(loads[0].begin(), loads[0].end(), loads[1].begin(), moves, std::plus{},
                           [](int before, int after) { return std::max(0, before - after); });
  }
  return moves;
}

// New hosts are filled by new units, and by seats that move. A new unit's second replica on them
// makes one pair of them share it, and its third two more. They have room for only so much of that.
int moves_for_worst_pair(const Schedule& schedule, const Figures& figures) {
  const ArrayConfig& config = schedule.config;
  if (config.worst_pair == 0) return 0;
  const EarlierStage& earlier = config.earlier_stages.back();
  int new_hosts = 0;
  int seats = 0;
  for (const HostFigures& host : std::span{figures.hosts}.subspan(earlier.roles.size())) {
    if (host.replicas > 0) ++new_hosts;
    seats += host.replicas;
  }
  const int new_units = config.turbines - earlier.turbines;
  const int room = config.worst_pair * new_hosts * (new_hosts - 1) / 2;
  const int seconds = std::min(room, new_units);
  const int thirds = std::min((room - seconds) / 2, new_units);
  return std::max(0, seats - new_units - seconds - thirds);
}

}  // namespace

int fewest_moves(const Schedule& schedule) {
  const Figures figures = figures_of(schedule);
  return std::max(moves_for_even_load(schedule, figures), moves_for_worst_pair(schedule, figures));
}

Figures figures_of(const Schedule& schedule) {
  const std::size_t active = schedule.config.hosts_that_are(HostRole::active).size();
  Figures figures{.hosts = std::vector<HostFigures>(schedule.config.hosts.size()),
                  .host_pairs = active * (active - 1) / 2};
  std::map<std::pair<HostId, Duration>, int> in_phase;
  std::map<std::pair<HostId, HostId>, int> shared;
  for (const UnitPlan& unit : schedule.units) {
    if (unit.retired) continue;
    ++figures.hosts[unit.replicas[0].host].leaders;
    for (const ReplicaPlan& replica : unit.replicas) {
      HostFigures& host = figures.hosts[replica.host];
      ++host.replicas;
      if (replica.previous) ++figures.moves;
      host.most_in_one_phase =
          std::max(host.most_in_one_phase, ++in_phase[{replica.host, unit.phase}]);
      for (const ReplicaPlan& other : unit.replicas) {
        if (other.host <= replica.host) continue;
        figures.worst_pair = std::max(figures.worst_pair, ++shared[{replica.host, other.host}]);
      }
    }
  }
  figures.sharing_pairs = shared.size();
  return figures;
}

}  // namespace tidal

// Choosing leaders is a bipartite matching. Sort each host's replicas by phase, split them into
// groups of three, and let each group lead one unit. No unit or group has more than three edges, so
// by Kőnig's theorem some matching covers all that have exactly three: every unit and every full
// group.
#include <algorithm>
#include <optional>
#include <utility>

#include "core/schedule/placement.hpp"

namespace tidal {
namespace {

struct Vertex {
  HostId host = 0;  // of a group
  Bounded<std::size_t, replicas_per_unit> neighbours;
  std::optional<std::size_t> match;
};

// The graph's vertices are the units, followed by the groups.
std::vector<Vertex> units_and_groups(const Placement& placement, std::size_t hosts) {
  std::vector<Vertex> graph(placement.size());
  std::vector<std::optional<std::size_t>> open_group(hosts);
  for (std::size_t phase = 0; phase < phases; ++phase) {
    for (std::size_t unit = phase; unit < placement.size(); unit += phases) {
      for (const HostId host : placement[unit]) {
        std::optional<std::size_t>& group = open_group[host];
        if (!group || graph[*group].neighbours.full()) {
          group = graph.size();
          graph.push_back({.host = host});
        }
        graph[*group].neighbours.push_back(unit);
        graph[unit].neighbours.push_back(*group);
      }
    }
  }
  return graph;
}

// Finds an augmenting path by a random walk: `vertex` is matched with a random neighbour, and the
// vertex that this displaces does the same. Such a path always exists, so the walk ends. Every
// vertex that was matched stays matched.
void match(std::vector<Vertex>& graph, std::size_t vertex, Random& random) {
  for (std::optional<std::size_t> unmatched = vertex; unmatched;) {
    const auto& neighbours = graph[*unmatched].neighbours;
    const std::size_t chosen = neighbours[random.below(neighbours.size())];
    graph[*unmatched].match = chosen;
    unmatched = std::exchange(graph[chosen].match, unmatched);
  }
}

}  // namespace

void choose_leaders(Placement& placement, std::size_t hosts, Random random) {
  std::vector<Vertex> graph = units_and_groups(placement, hosts);
  for (std::size_t group = placement.size(); group < graph.size(); ++group) {
    if (graph[group].neighbours.full()) match(graph, group, random);
  }
  for (std::size_t unit = 0; unit < placement.size(); ++unit) {
    if (!graph[unit].match) match(graph, unit, random);
  }
  for (std::size_t unit = 0; unit < placement.size(); ++unit) {
    UnitHosts& unit_hosts = placement[unit];
    const HostId leader = graph[*graph[unit].match].host;
    std::rotate(unit_hosts.begin(), std::find(unit_hosts.begin(), unit_hosts.end(), leader),
                unit_hosts.end());
  }
}

}  // namespace tidal

// Cut each host's replicas, in order of phase, into groups of three, and let each group lead one
// unit. Units and groups form a bipartite graph in which no vertex has over three edges, so by
// Kőnig's theorem some matching covers all that have three: every unit, and every full group.
#include "core/schedule/leaders.hpp"

#include <algorithm>
#include <optional>
#include <utility>

namespace tidal {
namespace {

struct Vertex {
  HostId host = 0;  // of a group
  Bounded<std::size_t, replicas_per_unit> neighbours;
  std::optional<std::size_t> match;
};

// The units come first, then the groups.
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

// Matches `vertex` with a neighbour at random, and whoever that displaces does the same. This walk
// must end, since an augmenting path always exists. Every vertex that was matched stays matched.
void match(std::vector<Vertex>& graph, std::size_t vertex, Random& random) {
  for (std::optional<std::size_t> single = vertex; single;) {
    const auto& neighbours = graph[*single].neighbours;
    const std::size_t chosen = neighbours[random.below(neighbours.size())];
    graph[*single].match = chosen;
    single = std::exchange(graph[chosen].match, single);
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
    UnitHosts& seats = placement[unit];
    const HostId leader = graph[*graph[unit].match].host;
    std::rotate(seats.begin(), std::find(seats.begin(), seats.end(), leader), seats.end());
  }
}

}  // namespace tidal

#include "lab/scenario/nodes.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

template <typename T>
std::vector<T> sorted_uniquely(std::vector<T> items) {
  std::sort(items.begin(), items.end());
  items.erase(std::unique(items.begin(), items.end()), items.end());
  return items;
}

}  // namespace

Nodes as_set(std::vector<NodeId> nodes) { return sorted_uniquely(std::move(nodes)); }

bool contains(const Nodes& nodes, NodeId node) {
  return std::binary_search(nodes.begin(), nodes.end(), node);
}

std::vector<TurbineId> turbines_of(const Nodes& nodes) {
  std::vector<TurbineId> turbines;
  for (const NodeId node : nodes) {
    if (!node.is_gateway()) turbines.push_back(node.unit);
  }
  return sorted_uniquely(std::move(turbines));
}

Nodes all_nodes(const Schedule& schedule) {
  Nodes nodes;
  for (TurbineId turbine = 0; turbine < schedule.config.turbines; ++turbine) {
    for (Seat seat = 0; seat <= turbine_seat; ++seat) nodes.push_back({turbine, seat});
  }
  for (std::size_t index = 0; index < schedule.gateways.size(); ++index) {
    nodes.push_back(NodeId::gateway(static_cast<std::uint16_t>(index)));
  }
  return as_set(std::move(nodes));
}

}  // namespace tidal::lab

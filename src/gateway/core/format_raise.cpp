#include "gateway/core/format_raise.hpp"

namespace tidal::gateway {

std::optional<NodeId> obstacle_to(Format format, const ArrayView& array, LocalTime now) {
  for (const TurbineId turbine : array.numbers().in_service()) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<Heard>& heard = array.replica(turbine, index);
      if (!heard || !array.is_fresh(heard, now) || !heard->report.build.formats.speaks(format)) {
        return NodeId::replica(turbine, index);
      }
    }
  }
  return std::nullopt;
}

std::vector<Goal> goals_for(Format format, const ArrayView& array) {
  std::vector<Goal> goals;
  for (const TurbineId turbine : array.numbers().in_service()) {
    goals.push_back({.turbine = turbine, .format = format});
  }
  return goals;
}

}  // namespace tidal::gateway

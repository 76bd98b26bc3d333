#include "gateway/core/places.hpp"

#include <algorithm>

namespace tidal::gateway {

// A unit may name a host that this gateway will know only from its next plan.
UnitHosts holders_of(TurbineId turbine, const TurbineView& view, const Schedule& schedule) {
  const Assignment& decided = view.configuration.assignment;
  UnitHosts hosts = decided.hosts;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (decided.since == Cycle{} || hosts[index] >= schedule.config.hosts.size()) {
      hosts[index] = schedule.initial_instance({turbine, index}).host;
    }
  }
  return hosts;
}

std::optional<TurbineId> unit_in_doubt(HostId host, const ArrayView& array,
                                       const Schedule& schedule, LocalTime now) {
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    if (view.condition != Condition::stale && view.configuration != Configuration{}) continue;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const auto instances = schedule.instances_of({turbine, index});
      if (instances.size() > 1 && std::ranges::count(instances, host, &Instance::host) > 0)
        return turbine;
    }
  }
  return std::nullopt;
}

std::vector<NodeId> replicas_held_by(HostId host, const ArrayView& array, const Schedule& schedule,
                                     LocalTime now) {
  std::vector<NodeId> replicas;
  for (const TurbineId turbine : array.numbers().in_service()) {
    const UnitHosts holders = holders_of(turbine, array.turbine(turbine, now), schedule);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (holders[index] == host) replicas.push_back({turbine, index});
    }
  }
  return replicas;
}

// A seat that has a previous host counts even once it has moved, since that host's keys are
// withdrawn when its goal is reached.
std::vector<Goal> goals_of_plan(std::optional<HostId> host, const ArrayView& array,
                                const Schedule& schedule, LocalTime now) {
  std::vector<Goal> goals;
  for (const TurbineId turbine : array.numbers().in_service()) {
    const TurbineView view = array.turbine(turbine, now);
    const UnitHosts holders = holders_of(turbine, view, schedule);
    const bool is_known = view.configuration != Configuration{};
    Goal goal{turbine};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ReplicaPlan& plan = schedule.units[turbine].replicas[index];
      const bool is_meant = !host || host == plan.host || host == holders[index];
      const bool is_settled = is_known && holders[index] == plan.host && !plan.previous;
      if (is_meant && !is_settled) goal.hosts[index] = plan.host;
    }
    if (goal.hosts != Goal{}.hosts) goals.push_back(goal);
  }
  return goals;
}

}  // namespace tidal::gateway

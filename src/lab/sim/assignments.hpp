// Which host holds each seat, by the newest Assignment that any replica has tried to save. No node
// sees this. It is for those who aim faults, and for the operators.
#pragma once

#include <vector>

#include "core/schedule/schedule.hpp"
#include "core/wire/ground_state.hpp"

namespace tidal::lab::sim {

class Assignments {
 public:
  // A unit begins where the first plan that has it puts it.
  void add_units_of(const Schedule& schedule) {
    while (newest_.size() < schedule.units.size()) {
      const auto& replicas = schedule.units[newest_.size()].replicas;
      newest_.push_back({.hosts = {replicas[0].host, replicas[1].host, replicas[2].host}});
    }
  }

  void hear(TurbineId turbine, const Assignment& assignment) {
    if (assignment.since > newest_[turbine].since) newest_[turbine] = assignment;
  }

  [[nodiscard]] UnitHosts holders_of(TurbineId turbine) const { return newest_[turbine].hosts; }

 private:
  std::vector<Assignment> newest_;  // by turbine
};

}  // namespace tidal::lab::sim

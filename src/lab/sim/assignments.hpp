// Which host holds each seat, by the newest Assignment that any replica has tried to save. No node
// sees this. It is for those who aim faults, and for the operators.
#pragma once

#include <vector>

#include "schedule/schedule.hpp"
#include "wire/ground_state.hpp"

namespace tidal::lab::sim {

class Assignments {
 public:
  explicit Assignments(const Schedule& schedule) : schedule_(schedule), newest_(limits::turbines) {}

  void hear(TurbineId turbine, const Assignment& assignment) {
    if (assignment.since > newest_[turbine].since) newest_[turbine] = assignment;
  }

  [[nodiscard]] UnitHosts holders_of(TurbineId turbine) const {
    if (newest_[turbine].since != Cycle{}) return newest_[turbine].hosts;
    const auto first = [&](Seat seat) { return schedule_.first_holder({turbine, seat}).host; };
    return {first(0), first(1), first(2)};
  }

  [[nodiscard]] std::vector<NodeId> seats_on(HostId host) const {
    std::vector<NodeId> seats;
    for (const TurbineId turbine : schedule_.config.turbines_in_service()) {
      for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
        if (holders_of(turbine)[seat] == host) seats.push_back({turbine, seat});
      }
    }
    return seats;
  }

 private:
  const Schedule& schedule_;
  std::vector<Assignment> newest_;  // by turbine
};

}  // namespace tidal::lab::sim

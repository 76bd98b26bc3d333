// Where the schedule puts one replica, and whom it sends to.
#pragma once

#include <algorithm>
#include <array>

#include "core/unit/output.hpp"
#include "core/wire/keys.hpp"

namespace tidal {

struct Topology {
  explicit Topology(const NodeConfig& config);

  [[nodiscard]] bool is_spare(HostId other) const {
    return std::ranges::count(monitors, NodeId::monitor(other)) > 0;
  }
  [[nodiscard]] NodeId turbine() const { return NodeId::turbine(self.unit); }

  NodeId self;
  std::array<ReplicaIndex, 2> peers;  // the other two replicas of the unit
  Timetable timetable;
  HostId host;
  bool initially_assigned;  // this host runs the replica, unless it has ever been moved
  bool was_added;           // the unit, to an array that had been planned without it
  bool is_in_group;         // of more than one unit
  Bounded<Instance, limits::hosts_per_replica> instances;  // all that this replica may have
  UnitHosts planned_hosts{no_host, no_host, no_host};
  Duration spare_after;
  TypeTag type;
  Recipients both_peers;
  Recipients monitors;
  Recipients gateways;
};

}  // namespace tidal

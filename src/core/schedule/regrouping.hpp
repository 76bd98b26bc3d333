// A site from before there were groups placed each unit by itself. It can take groups without
// moving a store if every unit's three hosts are already those of its group, as on a site of three.
// All that changes for a unit is then which of its hosts has which seat.
#pragma once

#include "core/schedule/schedule.hpp"

namespace tidal {

class Regrouping {
 public:
  // Throws InputError if a stage is in progress, or if a unit would have other hosts in `grouped`.
  explicit Regrouping(const Schedule& grouped);

  // The same array with groups of one. It places the replicas, and its addresses mean nothing.
  [[nodiscard]] const Schedule& ungrouped() const { return ungrouped_; }

  // The seat, in its group, of a replica of that array. A retired unit keeps its seats.
  [[nodiscard]] ReplicaIndex seat_of(NodeId replica) const {
    return replica.unit < seats_.size() ? seats_[replica.unit][replica.index] : replica.index;
  }

  // Whichever hosts a unit had by seat, in the order of its new seats.
  [[nodiscard]] UnitHosts reseated(TurbineId unit, const UnitHosts& hosts) const;

 private:
  Schedule ungrouped_;
  std::vector<std::array<ReplicaIndex, replicas_per_unit>> seats_;  // by unit and old seat
};

// Throws InputError unless one config has groups of one, and the other is that site regrouped.
void require_regrouping(const ArrayConfig& one, const ArrayConfig& other);

}  // namespace tidal

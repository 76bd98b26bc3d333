// Whose clocks each replica reads, beyond its own unit.
//
// Time spreads slowly between neighbours in a ring, so the far side of a large array drifts away.
// In a random graph every replica is a few links from every other, at the same cost per node.
#pragma once

#include <vector>

#include "core/base/random.hpp"
#include "core/schedule/schedule.hpp"

namespace tidal {

class DistantPeers {
 public:
  // Fills in every replica's distant peers; their hosts must be known. After a stage it is called
  // again, and keeps most of the links that it made before.
  void link(std::vector<UnitPlan>& units, Random random);

 private:
  std::vector<NodeId> tour_of_units_;
  std::vector<NodeId> tour_of_replicas_;
  std::size_t units_known_ = 0;
};

}  // namespace tidal

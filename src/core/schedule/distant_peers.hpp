// Chooses each replica's distant peers: the replicas of other units whose clocks it reads. A group
// has one clock on each host, so the planner passes each group as a single unit.
//
// If units formed a ring, time would spread slowly from neighbour to neighbour, and the far side of
// a large array would drift away. In a random regular graph, an expander, every replica is only a
// few links from every other, at the same cost per node.
#pragma once

#include <vector>

#include "core/base/random.hpp"
#include "core/schedule/schedule.hpp"

namespace tidal {

class DistantPeers {
 public:
  // Fills in every replica's distant peers. The replicas' hosts must be set. Call it again after
  // each stage, and it keeps most of its earlier links.
  void link(std::vector<UnitPlan>& units, const ArrayConfig& config, Random random);

 private:
  std::vector<NodeId> tour_of_units_;
  std::vector<NodeId> tour_of_replicas_;
  std::size_t units_known_ = 0;
};

}  // namespace tidal

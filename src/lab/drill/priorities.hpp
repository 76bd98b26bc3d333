// Where a drill's own threads stand among the nodes that they share a machine with.
#pragma once

#include "os/realtime.hpp"

namespace tidal::lab {

// Below every node: however much traffic is forged, that work takes no slot from a node.
inline constexpr int flood_priority = os::controller_priority - 20;

// Above the replicas only, so the witness sees nothing of what it steals and excuses nobody.
inline constexpr int thief_priority = os::controller_priority + 1;

// Above every node. Faults begin on time, and no node can make the witness late and so excuse
// itself.
inline constexpr int director_priority = os::plant_priority + 10;
inline constexpr int witness_priority = os::plant_priority + 20;

// Places the calling thread as far as this process has the right to. No cores means any.
inline void take_place(const std::vector<os::Core>& cores, int priority) {
  if (!cores.empty()) os::pin_to(cores);
  os::raise_to_real_time(priority);
}

}  // namespace tidal::lab

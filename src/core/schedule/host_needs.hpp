// The cores and memory that each host should have. link_rates.hpp does the same for its link.
//
// A dead host adds no work to the others, which go on with the replicas that they had. Only a spare
// gains any, so it is sized like the busiest host.
#pragma once

#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal {

// Both are twice what the host uses when it is calm, which leaves room for a host's return.
struct Capacity {
  double cores = 0;
  double memory_mib = 0;

  Capacity& operator+=(const Capacity& more) {
    cores += more.cores;
    memory_mib += more.memory_mib;
    return *this;
  }
};

struct HostNeeds {
  Capacity built_in;      // under a law that is built in
  Capacity with_library;  // if every turbine runs a library like ROSCO
};

// By host. A retired one needs nothing, once its stage has finished.
std::vector<HostNeeds> host_needs_of(const Schedule& schedule);

}  // namespace tidal

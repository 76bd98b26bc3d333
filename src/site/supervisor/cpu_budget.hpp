// Keeps a machine's controllers to nine tenths of their cores. Linux stops all real-time threads of
// a core that leave it less than a twentieth, and then even the lowest groups would miss cycles.
//
// So the highest groups, for which that share has no room, are *shed*: they run as ordinary
// threads, in the time that is left. That costs them nothing once there is time again. A controller
// that only its home core has no room for is told to roam.
#pragma once

#include <span>
#include <vector>

#include "core/base/ids.hpp"
#include "os/controller_status.hpp"
#include "os/realtime.hpp"

namespace tidal {

struct CpuUse {
  Instance controller;
  std::size_t units = 1;
  os::Core home = 0;
  int priority = 0;  // by the precedence of its group
  double cores = 0;  // that it has lately kept busy
};

// `uses` are in the order of their groups, and `cores` is how many they may roam over.
std::vector<os::CpuGrant> grant_cpu(std::span<const CpuUse> uses, std::size_t cores);

}  // namespace tidal

// What a replica's controller tells it about its links and its host's CPU. The replica only
// passes this on to the gateways, and decides nothing by it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/ids.hpp"

namespace tidal {

// Of one link. Bit n is set if both ends are on network n, and it has failed them.
using SilentNetworks = std::uint8_t;

// Over the last half second, as the controller's shell has measured it.
struct CpuLoad {
  std::uint8_t busy_percent = 0;  // of a cycle, from when a wake was due until it ended
  std::uint8_t shed_units = 0;    // of this controller, if it has missed cycles for lack of CPU
};

struct LinkHealth {
  // By the other end's index in the unit. None for a node not heard since the last report.
  std::array<std::optional<SilentNetworks>, replicas_per_unit + 1> silent_networks{};
  CpuLoad cpu;
};

}  // namespace tidal

// What the shell of a replica or of a turbine is told by its supervisor.
#pragma once

#include "core/clock/array_clock.hpp"
#include "os/oscillator.hpp"
#include "os/realtime.hpp"
#include "os/shared_memory.hpp"

namespace tidal::os {

struct NodeBrief {
  NodeConfig node_config;
  Crystal crystal;
  TrueTime origin;  // of its oscillator, which runs on through restarts
  Sync sync = Sync::on;
  Core core = 0;
  Window records;
};

// The one file in a data folder.
inline constexpr const char* store_file_name = "store";

}  // namespace tidal::os

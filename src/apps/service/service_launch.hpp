// What `tidal up` and `tidal host` have in common.
#pragma once

#include "config/config.hpp"
#include "os/supervisor/launch.hpp"

namespace tidal {

// Says so if the processes will have no real-time priority.
os::Launch service_launch(const SiteConfig& site, os::Share share);

// For nodes on one machine, which would otherwise all have the same, perfect clock.
std::function<os::Crystal(Instance)> made_up_crystals(const Timing& timing);

}  // namespace tidal

// The process tidal-controller: one replica, its socket and its data folder.
#pragma once

#include <string>

#include "os/brief.hpp"
#include "os/shell/node_brief.hpp"

namespace tidal::os {

struct ControllerBrief {
  NodeBrief node;
  std::string data_folder;
  std::uint8_t disk_turn = 0;
};

// Returns after SIGTERM. Throws InputError, and only while starting.
void run_controller(const Inheritance& inheritance);

}  // namespace tidal::os

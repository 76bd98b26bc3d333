// The process tidal-plant: many simulated turbines, each with a socket and an oscillator of its
// own, on a few threads.
#pragma once

#include <string>
#include <vector>

#include "os/brief.hpp"
#include "os/shell/node_brief.hpp"
#include "turbine/sea.hpp"

namespace tidal::os {

struct PlantBrief {
  std::vector<NodeBrief> turbines;  // those with the same core share a thread
  std::string data_folder;
  SeaState sea;
  Cycle first_cycle;
};

// Returns after SIGTERM. Throws InputError, and only while starting.
void run_plant(const Inheritance& inheritance);

}  // namespace tidal::os

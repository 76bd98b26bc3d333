// The process tidal-plant: many simulated turbines, each with a socket and an oscillator of its
// own, on a few threads. It can lose a turbine while it runs, but never gains one: those that a
// stage adds to a plant get a process of their own.
#pragma once

#include <string>
#include <vector>

#include "os/brief.hpp"
#include "os/shell/node_brief.hpp"
#include "plant/sea.hpp"

namespace tidal::os {

struct PlantBrief {
  std::vector<NodeBrief> turbines;  // those with the same core share a thread
  std::string data_folder;
  SeaState sea;
  Cycle first_cycle;
  std::size_t first_count = 0;  // of turbines, before any was retired; it fixes the store's size
};

// Returns after SIGTERM. Throws InputError, and only while starting.
void run_plant(const Inheritance& inheritance);

}  // namespace tidal::os

// What a placement costs each host, and what the loss of two hosts would cost the array.
#pragma once

#include <cstddef>
#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal {

struct HostFigures {
  int replicas = 0;
  int leaders = 0;
  int most_in_one_phase = 0;  // replicas that wake together
};

struct Figures {
  std::vector<HostFigures> hosts;
  std::size_t host_pairs = 0;
  std::size_t sharing_pairs = 0;  // pairs whose loss together stops a turbine
  int worst_pair = 0;             // the most turbines that the loss of two hosts stops
  int moves = 0;                  // seats that the stage in progress gives another host
};

Figures figures_of(const Schedule& schedule);

// No plan for the stage in progress could move fewer seats. It is a lower bound only: it leaves
// leaders and zones out of account.
int fewest_moves(const Schedule& schedule);

}  // namespace tidal

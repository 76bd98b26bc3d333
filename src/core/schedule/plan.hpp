// The planner, which computes the static schedule from a site's config, and the verifier, which
// checks the result. As in other time-triggered systems, all of this happens before a node runs.
//
// The planner is deterministic, so each host plans for itself and no schedule is distributed:
//
//   1. divide the turbines into I/O stations, each with a phase, and the stations into groups
//   2. choose three hosts for each group, and which of them leads (placement.hpp)
//   3. give each node a port
//   4. choose whose clocks each controller reads (distant_peers.hpp)
#pragma once

#include <algorithm>

#include <cstddef>
#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal {

// The `turbines_per_controller` of a new array for which nobody has chosen one.
constexpr TurbineId default_group_size(TurbineId turbines_per_station) {
  return std::min<TurbineId>(turbines_per_station, limits::units_per_group);
}

// Plans each stage of the config from the one before. Throws InputError unless the result passes
// the verifier.
Schedule plan(const ArrayConfig& config);

// ---- The verifier. It shares no logic with the planner, and looks only at the result. ----

// These throw InputError, naming the first thing that is wrong.
void verify(const Schedule& schedule);
void verify(const Timing& timing);

// The best precision that clocks can keep with these delays and this drift.
Duration least_clock_bound(const Timing& timing);

// ---- How good a placement is ----

struct HostStats {
  int replicas = 0;
  int leaders = 0;
  int most_in_one_phase = 0;  // replicas that wake together
  int controllers = 0;
};

struct PlacementStats {
  std::vector<HostStats> hosts;
  std::size_t host_pairs = 0;
  std::size_t sharing_pairs = 0;  // pairs of hosts whose joint failure stops a turbine
  int worst_pair = 0;             // the most turbines that the failure of two hosts stops
  int moves = 0;                  // replicas that the stage in progress moves to another host
};

PlacementStats placement_stats_of(const Schedule& schedule);

// A lower bound on the moves of any plan for the stage in progress. It ignores leaders and zones.
int fewest_moves(const Schedule& schedule);

}  // namespace tidal

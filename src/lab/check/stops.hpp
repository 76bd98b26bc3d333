// Follows each safe stop from its beginning to its end, and checks it against the conditions for
// ride-through. The turbine's own record that a stop is recoverable is never taken on trust.
#pragma once

#include <string>

#include "lab/check/outages.hpp"
#include "lab/check/replay.hpp"
#include "lab/check/votes.hpp"

namespace tidal::lab {

struct StopEpisode {
  Latch latch;              // as it began
  CycleRange cycles;        // in which it was in force
  bool inherited = false;   // the plant started with it, or the records begin with it
  bool takes_over = false;  // it replaced a stop that was still in force
  bool renames = false;     // a pair with a restart of that latched stop gave it this name

  std::optional<Cycle> latched;   // from then on it needed a restart
  std::optional<Cycle> released;  // by a person or not
  std::string objection;          // why that release was no valid ride-through, if it was not
  bool is_automatic = false;      // the unit ended it, as the site's RestartRules allows

  std::optional<RideThroughObstacle> ended_by;  // if it began as recoverable, and ceased to be
  bool latched_late = false;     // it was called recoverable when it was too old, or a trip
  bool held_needlessly = false;  // it latched or stayed, though ride-through allowed better
};

// Whether the step of `cycle` had a restart of the stop that began in `stop`, or is not on record.
bool may_be_restarted(const UnitRun& run, std::span<const GenerationLog> generations, Cycle stop,
                      Cycle cycle);

// All stops on record, oldest first.
std::vector<StopEpisode> follow_stops(const UnitRun& run,
                                      std::span<const GenerationLog> generations,
                                      const Replay& replay, const Votes& votes,
                                      const std::vector<Outage>& outages);

}  // namespace tidal::lab

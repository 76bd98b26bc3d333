// Judges each latched stop that ended with no operator's restart, by the conditions that P6 sets
// for an automatic restart. Only the class of a signal is taken from the turbine's own word, since
// no record has the turbine's map.
#pragma once

#include "lab/check/stops.hpp"

namespace tidal::lab {

// Marks those that met the conditions, and gives each of the others its objection.
void judge_automatic_restarts(const UnitRun& run, std::span<const GenerationLog> generations,
                              const Replay& replay, const Votes& votes,
                              std::span<StopEpisode> stops);

}  // namespace tidal::lab

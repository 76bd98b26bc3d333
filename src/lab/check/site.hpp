// Records that were gathered from the machines of a site.
//
// Each machine has a true time of its own, and lining them up by array time would have the clocks
// vouch for themselves. So these are judged by cycle number and by each node's own order alone.
// A machine that loses power also loses its newest records, so some cycles are not on record.
#pragma once

#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// From the turbine's first command until its plant may have stopped recording.
CycleRun site_window(const UnitEvidence& evidence, const Timing& timing);

// The cycles on which some node may have made notes that were lost: those just after the last that
// it made in each life, and all before its first if a cap has been at work.
CycleSet find_holes(const UnitEvidence& evidence, const Timing& timing, bool begins_late);

}  // namespace tidal::lab

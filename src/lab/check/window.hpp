// Which part of a run is judged for service: in true time, and in each turbine's cycles.
#pragma once

#include "lab/check/evidence.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// With which a turbine's service begins. Null if there is none. A turbine that starts with a lock
// or a latched stop may obey no command until a person comes, so there any timely majority's
// counts.
const Recorded<CommandRecord>* first_command(const UnitEvidence& unit);

// Fills in whichever end was left open, and starts no earlier than the records are complete.
RunInfo close_window(RunInfo run, const EvidenceReader& reader, TurbineId turbines);

// The run with its window narrowed for a turbine that was added or retired during it. None for any
// other turbine.
std::optional<RunInfo> shorter_run(const RunInfo& run, TurbineId turbine, const UnitEvidence& unit);

// The complete cycles that one turbine had in the window.
CycleRange own_window(const RunInfo& run, const CycleTimeline& timeline);

struct CycleWindows {
  CycleRange common;                // the complete cycles that every turbine had in the window
  std::vector<CycleRange> by_unit;  // the same, unless a unit's clock has left the array's
};

CycleWindows cycle_windows(const RunInfo& run, std::vector<CycleRange> own_windows);

// The next two are for records gathered from the machines of a site. Those machines share no true
// time, and aligning them by array time would let the clocks attest themselves. So such records are
// judged only by cycle number and by each node's own order.
//
// From the turbine's first command until its plant may have stopped recording.
CycleRange site_window(const UnitEvidence& evidence, const Timing& timing);

// The cycles for which a power cut may have lost some node's records: those just after the last
// record of each incarnation, and all before its first record if old files were deleted.
CycleSet find_holes(const UnitEvidence& evidence, const Timing& timing, bool begins_late);

}  // namespace tidal::lab

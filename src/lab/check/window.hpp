// Which part of a run is judged for service: in true time, and in each turbine's cycles.
#pragma once

#include "lab/check/archive.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// Fills in whichever end was left open, and starts no earlier than the records are complete.
RunInfo close_window(RunInfo run, const Archive& archive, TurbineId turbines);

// The run as a turbine saw it that was added or retired meanwhile. None for any other.
std::optional<RunInfo> shorter_run(const RunInfo& run, TurbineId turbine, const UnitEvidence& unit);

// The whole cycles that one turbine had in the window.
CycleRun own_window(const RunInfo& run, const Timeline& timeline);

struct CycleWindows {
  CycleRun common;                // the whole cycles that every turbine had in the window
  std::vector<CycleRun> by_unit;  // the same, unless a unit's clock has left the array's
};

CycleWindows cycle_windows(const RunInfo& run, std::vector<CycleRun> own_windows);

}  // namespace tidal::lab

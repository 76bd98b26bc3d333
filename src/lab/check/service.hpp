// What a turbine was owed in the window, and what it got.
//
// Every cycle is owed a correct command, unless a rightful stop holds the turbine. A stop is
// rightful if it is a true trip, or if the gap that led to it is excused and it did not latch where
// it should have been released.
#pragma once

#include <vector>

#include "lab/check/stops.hpp"

namespace tidal::lab {

enum class Excuse : std::uint8_t {
  none,
  injected_faults,  // or whatever a run without fault records may have suffered
  machine_stalls,   // with the injected faults, if any, but not without the stalls
  trip,             // for a stop only: one that the replay or the samples confirm
};

struct Gap {
  CycleRun cycles;
  Excuse excuse = Excuse::none;
};

struct StopVerdict {
  Stop stop;
  Excuse excuse = Excuse::none;
  std::int64_t delay_cycles = 0;  // since the second loss or the last majority, whichever came last
};

struct Service {
  CycleSet cycles;                 // of the window
  CycleSet unserved;               // whatever the reason
  CycleSet missed;                 // those that were owed
  CycleSet plant_late;             // slept through, or sampled too late to be answered
  std::vector<Gap> long_gaps;      // of more than P4 allows
  std::vector<StopVerdict> stops;  // that began in the window
  bool stopped_at_end = false;
  Excuse excuse_at_end = Excuse::none;  // for the stop or long gap that lasts to the end, if any
};

Service measure_service(const UnitRun& run, const Replay& replay, std::span<const Stop> stops,
                        const std::vector<Outage>& outages);

// P4 takes it that clocks are being kept together, and needs to know the faults.
inline bool can_judge_gaps(const RunInfo& run) { return run.is_experiment() && !run.sync_off; }

}  // namespace tidal::lab

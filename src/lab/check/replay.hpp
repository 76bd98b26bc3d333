// Runs the control law along the history, on the plant's own samples and the rebuilt setpoints.
// A command is correct if it is what comes out. A deputy's is worked out from the decision that it
// names, since the history may never reach its cycle.
#pragma once

#include "core/control/installed_law.hpp"
#include "lab/check/books.hpp"
#include "lab/check/findings.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab {

struct Replay {
  CycleSet served;   // the actuator accepted a correct command
  CycleSet tripped;  // the law asked for a trip, whether or not the turbine heard of it
  // Served in the window on trust, since the law's memory or a setpoint is not on record.
  std::uint64_t unreplayed = 0;
};

// Any other command that the actuator accepted breaks P1. One whose decision fell in a hole in the
// records is taken to be correct.
Replay replay(const UnitRun& run, std::span<const Book> books, Laws laws, Findings& findings);

}  // namespace tidal::lab

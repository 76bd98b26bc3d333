// Runs the control law along the history, on the plant's own samples and the rebuilt setpoints.
// A command is correct if it is what comes out.
#pragma once

#include "control/law.hpp"
#include "lab/check/books.hpp"
#include "lab/check/findings.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// The cycles in which the actuator accepted a correct command. Any other that it accepted breaks
// P1. One whose decision fell in a hole in the records is taken to be correct.
CycleSet replay(const UnitRun& run, std::span<const Book> books, Law law, Findings& findings);

}  // namespace tidal::lab

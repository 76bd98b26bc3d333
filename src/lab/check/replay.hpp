// Replays the control law along the history, on the plant's own samples and the rebuilt setpoints.
// A command is correct if it equals the replay's. A deputy's command may rest on steps that the
// unit gave up, and the replay then follows those.
#pragma once

#include "lab/check/history.hpp"
#include "lab/check/lone_laws.hpp"
#include "lab/check/report.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab {

struct Replay {
  CycleSet served;   // the actuator accepted a correct command
  CycleSet held;     // the unit kept its turbine feathered, until its locks were confirmed
  CycleSet tripped;  // the law asked for a trip, whether or not the turbine received it
  // Commands in the window that were taken on trust, because the law's memory or a setpoint is not
  // on record.
  std::uint64_t unreplayed = 0;
  std::uint64_t library_commands = 0;           // see RunReport
  std::map<Cycle, std::string> library_faults;  // with their causes
};

// The setpoints that the generation has inherited from the birth of its unit.
Setpoints at_birth(const UnitRun& run, const GenerationLog& generation);

// An accepted command that is not correct breaks P1. One whose decision falls in a hole in the
// records is assumed to be correct.
Replay replay(const UnitRun& run, const DecisionHistory& history,
              std::span<const GenerationLog> generations, LoneLaws& laws, Findings& findings);

}  // namespace tidal::lab

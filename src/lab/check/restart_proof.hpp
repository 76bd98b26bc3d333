// What a restarted turbine can prove about its latch, worked out from the faults that were injected
// and never from the turbine's own word. P6 forbids a start without proof, and P4 a stop with it.
#pragma once

#include "lab/check/report.hpp"
#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// Whether the faults before this `unproven` stop can have left the turbine without a valid proof,
// or with one from a disk about which a gateway was silent.
bool may_lack_proof(const UnitRun& run, Cycle stop);

// P6: a restart loses no latched stop, and a turbine without proof waits for an operator.
void check_plant_restarts(const UnitRun& run, Findings& findings);

}  // namespace tidal::lab

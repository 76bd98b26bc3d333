// For tests: makes a replica abuse its lane, as a bug in it might. Like every injected fault, this
// can be asked for only through a drill's memory.
#pragma once

#include "os/fault_injection.hpp"
#include "os/mailbox.hpp"

namespace tidal::os {

// Call at the end of a wake, instead of answering.
void babble(const FaultControls& controls, Mailbox& mailbox, ReplicaEnd& own_end);

// Call as a replica is used. Does what the drill's UnitBug says, if this is its unit.
void strike(const FaultControls& controls, TurbineId unit);

}  // namespace tidal::os

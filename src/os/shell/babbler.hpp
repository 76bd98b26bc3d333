// For tests: makes a controller abuse its host, as a bug in it might. Like every injected fault,
// this can be asked for only through a drill's memory.
#pragma once

#include "core/clock/node.hpp"
#include "os/controller_status.hpp"
#include "os/fault_injection.hpp"

namespace tidal::os {

// How often the controller tries to send each frame.
inline int copies_of_each_frame(const FaultControls* controls) {
  return controls != nullptr && controls->babbling == Babbling::floods ? 1000 : 1;
}

// Call at the end of a wake. A babbler asks for the next at once.
void babble(const FaultControls& controls, ControllerStatus& status, Wake& next);

// Call as a replica is used. Does what the drill's UnitBug says, if this is its unit.
void strike(const FaultControls& controls, TurbineId unit);

}  // namespace tidal::os

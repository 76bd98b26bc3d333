# DRAWS-3: The checker calls a restart's new stop needless while a rotor with a bad speed is still slowing down

**State:** fixed

**Found by:** a campaign of fresh seeds, in seeds 4005961 and 4019553.

**Showed:** A speed stuck for 2.4 s in a storm, and the turbine tripped. The reading then fell to the true speed. Each restart began another stop until the brake was on, 3.0 s after the fault had ended. The checker reported P4, "tripped, with no cause in the samples".

**Cause:** A sudden fall of the speed may be a broken wire, so that verdict lasts until the brake is on (`is_too_low` in src/core/sensors/speed_evidence.hpp). `had_sensor_fault` in src/lab/check/service.cpp gave every alarm 3 s from the end of its fault.

**Fix:** For a speed that is stuck or jumping, those 3 s leave out the cycles in which the turbine was already stopped for a bad sensor, and its rotor still turned. [The comparison of two speeds](../two-speeds.md) has since replaced that rule.

**Test:** `AStuckSpeed.StopsItsTurbineOnlyUntilItComesRight`. The other test of that suite forges records that must still fail.

**Cost:** none

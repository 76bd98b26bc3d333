# ROTOR-4: A restart of the service forgets a frozen signal of one's own

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines.

**Showed:** An oil pressure of 1 bar at rest froze at 3.7 bar, and stopped its turbine as stuck. The service was restarted. With the sensor still frozen, `tidal restart` released the brake, and the rotor turned. That breaks R3, and the rule for "any" input in turbine-map.md (R13). It showed in both runs. Without the service's restart nothing moved. The build before d2520816 does the same, so that fix did not cause it, but misses it.

**Cause:** `SensorMonitor::is_stuck` in src/core/sensors/sensor_monitor.cpp takes the first value that it sees under the brake for the input's `at_rest`, before it looks at `was_stuck`. So `may_be_parked_value` excuses the frozen value of any input that has no `stuck_above`. By the code, that includes the flow.

**Fix:** The first value of an input that was stuck is not taken for its value at rest, unless the input has a limit that bears that out.

**Test:** `Monitor.RecallsAStuckSignalOfTheOwnersUntilItMoves`.

**Cost:** none

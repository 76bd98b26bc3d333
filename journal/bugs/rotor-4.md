# ROTOR-4: A restart of the service forgets a frozen signal of one's own

**State:** open, not reached

**Found by:** an independent test of the recent fixes to real turbines.

**Showed:** An oil pressure of 1 bar at rest froze at 3.7 bar, and stopped its turbine as stuck. The service was restarted. With the sensor still frozen, `tidal restart` released the brake, and the rotor turned. That breaks R3, and the rule for "any" input in turbine-map.md (R13). It showed in both runs. Without the service's restart nothing moved. The build before d2520816 does the same, so that fix did not cause it, but misses it.

**Cause:** `SensorMonitor::is_stuck` in src/core/sensors/sensor_monitor.cpp takes the first value that it sees under the brake for the input's `at_rest`, before it looks at `was_stuck`. So `may_be_parked_value` excuses the frozen value of any input that has no `stuck_above`. By the code, that includes the flow.

**Fix:** None yet.

**Test:** `tests/open_bugs/device/a_restart_forgets_a_frozen_signal_of_ones_own.py`.

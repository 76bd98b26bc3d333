# RETEST-12: A power that freezes with the speed stays good at a parked turbine

**State:** fixed

**Found by:** an independent test of the fixes to readings and the export limit, against a mock PLC.

**Showed:** Speed, torque and power froze together. After 30 s at rest the turbine still showed 86 kW. Under a limit of 300 kW the farm gave 212, shown as 298. By R13 and docs/turbine-map.md that power is bad after 3 s of parking, and X2 allows 2% under the limit.

**Cause:** No fix of this round caused it: 3bddfc9d has it too, and the fix of [DEVICE-7](device-7.md) missed it. src/core/sensors/sensor_monitor.cpp doubts a parked turbine's torque and power only while a good speed shows rest. A stuck speed never does.

**Fix:** While the speed is bad, idle blades stand in for it.

**Test:** `APowerThatFreezesWithTheSpeedIsBadOnceTheTurbineIsParked` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** none

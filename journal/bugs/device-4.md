# DEVICE-4: A locked, parked turbine had its brake released

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** A speed reading of 0.15 rad/s at rest had the PLC told brake 0 and 8,300 Nm.

**Cause:** The stop decided afresh in each cycle, with the torque from before it.

**Fix:** Once a stop has set the brake, only a command that is followed releases it. The specification and the Python turbine say the same.

**Test:** `NeverReleaseTheBrakeOfAParkedTurbine` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** none

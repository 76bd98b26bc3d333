# DEVICE-7: A restart moved a turbine whose sensor was still frozen

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** With the power frozen near 500 kW, the brake came off for 13 s and the rotor reached 0.66 rad/s.

**Cause:** As for [DEVICE-6](device-6.md).

**Fix:** As for [DEVICE-6](device-6.md) and [READINGS-9](readings-9.md).

**Test:** `ARestartMovesNothingAndNothingIsBookedWhileASensorIsFrozen` and `AFrozenSensorIsRememberedThoughThePlantRestartsDuringItsStop` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** A mended sensor must change by one count before a restart works.

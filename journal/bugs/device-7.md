# DEVICE-7: A restart moved a turbine whose sensor was still frozen

**State:** open, tried

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** With the power frozen near 500 kW, the brake came off for 13 s and the rotor reached 0.66 rad/s.

**Cause:** As for [DEVICE-6](device-6.md).

**Fix:** As for [DEVICE-6](device-6.md). A plant that restarts while the stop is under way still forgets the sensor: [READINGS-9](readings-9.md).

**Test:** `ARestartMovesNothingAndNothingIsBookedWhileASensorIsFrozen`, and `EachFailure.GeneratesAgainOnceItIsMended` for the way back, in `tests/actuator/bad_readings_test.cpp`. `BadReadings.DISABLED_AFrozenSensorIsRememberedThoughThePlantRestartsDuringItsStop` shows the rest.

**Cost:** A mended sensor must change by one count before a restart works.

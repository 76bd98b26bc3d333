# READINGS-9: A restart just after the service's moves a turbine with a frozen sensor

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With the power frozen, `tidal restart` a second after the service's own released the brake for 11 s.

**Cause:** No fix of this round caused it: 3bddfc9d has it too, and the fix of [DEVICE-7](device-7.md) missed it. A new process needed 4 s of parking to find the sensor again.

**Fix:** The monitor starts from the saved latch. The input that it names as stuck stays so until it moves. And after any stop for a sensor or a fault, a speed, torque or power that is far from rest is bad until it has moved once. No brake is released on a bad reading.

**Test:** `AFrozenSensorIsRememberedThoughThePlantRestartsDuringItsStop` and `AFrozenSpeedTakesOverNoRotorThoughAnotherSensorStoppedIt` in `tests/actuator/bad_readings_test.cpp`.

**Cost:** A start waits while a standard input is briefly bad. A restart of the service no longer clears a stuck input.

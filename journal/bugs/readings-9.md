# READINGS-9: A restart just after the service's moves a turbine with a frozen sensor

**State:** open, tried

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With the power frozen, `tidal restart` a second after the service's own released the brake for 11 s.

**Cause:** No fix of this round caused it: 3bddfc9d has it too, and the fix of [DEVICE-7](device-7.md) missed it. A new process needed 4 s of parking to find the sensor again.

**Fix:** A speed, torque or power that is far from rest on a stopped turbine is bad from the first sample, until it has moved once. No brake is released on a bad reading. But if both restarts come while the stop is still under way, a frozen value passes for that of a running turbine. That needs the monitor to start from the saved latch.

**Test:** `BadReadings.ARestartJustAfterThePlantsMovesNothingWhileASensorIsFrozen`. `BadReadings.DISABLED_AFrozenSensorIsRememberedThoughThePlantRestartsDuringItsStop` shows the rest.

**Cost:** A start waits while a standard input is briefly bad.

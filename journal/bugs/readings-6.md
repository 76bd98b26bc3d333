# READINGS-6: A speed that fails to just above rest lets the rotor run away

**State:** open, tried

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With `update_ms = 200`, a reading fell from 1.08 to 0.12 rad/s. The rotor reached 1.84 rad/s, and was never stopped.

**Cause:** No fix of this round caused it: 3bddfc9d has it too, and the fix of [DEVICE-1](device-1.md) missed it. No rule applied between 0.1 and 0.3 rad/s.

**Fix:** Three rules now hold at any speed: a driven rotor slows no faster than its load explains, a lightly loaded one at fine pitch speeds up, and power over torque must not outrun the reading. That mends the reported case. But a slow sensor's smaller fall may be true, and takes three updates to disprove. At rated flow and 200 ms the rotor then reaches 2.0 rad/s before it is stopped, and at 500 ms up to 3.0. See [readings-and-stops](../readings-and-stops.md).

**Test:** `ASpeedThatFallsToAnyLowValueStartsNoRunaway` and `ASpeedThatStaysJustAboveRestAtAStartIsFoundThoughItIsNoisy` in `tests/actuator/bad_readings_test.cpp`. `BadReadings.DISABLED_ASlowSpeedSensorThatFailsALittleLowStartsNoRunaway` shows the rest.

**Cost:** An unloaded rotor that truly gains under 0.025 rad/s in 1.3 s, far below its best speed in a strong flow, latches a stop.

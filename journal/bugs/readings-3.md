# READINGS-3: A mended sensor with a small offset could never restart

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** A torque that read 100 Nm both with a broken wire and truly at rest latched "torque is stuck" at every restart.

**Cause:** This round's fix of [DEVICE-6](device-6.md) caused it. It knew a parked value only as a fixed band, and a true reading outside that cannot move while the turbine is held.

**Fix:** The band also applies around the last value that the input went to under the brake. That holds for an owner's inputs too.

**Test:** `OrdinaryReadings.IncludeAMendedTorqueThatHasAnOffsetAtRest`.

**Cost:** If the program has never seen that value at rest, nothing tells it from a frozen one. The turbine then stays stopped until the reading moves or the plant's service is restarted.

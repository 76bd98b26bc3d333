# LISTED-6: A lock can be confirmed though the device has taken no write

**State:** open, tried

**Found by:** a reading of the journal, and then a trace on real processes.

**Showed:** A lock on a turbine whose PLC was silent was `confirmed`.

**Cause:** A sample showed a lock as soon as the actuator had it.

**Fix:** Samples leave a new lock out until the device has taken a write under it, and a gateway confirms none while the device is silent. But a turbine that has lost its majority must show every lock, so that the unit can retake it. If its device then answers reads and refuses writes, the status says `confirmed`. That needs a field of its own in format 13. See [readings-and-stops](../readings-and-stops.md). A crash of `tidal-turbine` or a short stall of the replicas is enough for that: [READINGS-7](readings-7.md). A frozen program no longer gives a receipt: [READINGS-8](readings-8.md).

**Test:** `tests/actuator/lock_report_test.cpp`, `tests/gateway/lock_confirmation_test.cpp` and `GivesAReceiptOnlyOnceItHasTakenAWriteEvenIfItIsLeftAlone`. `LockConfirmation.DISABLED_NeedsATakenWriteEvenOnceTheUnitHasLostItsMajority` shows the rest.

**Cost:** A real turbine confirms a cycle or more later, and not at all while its PLC is off.

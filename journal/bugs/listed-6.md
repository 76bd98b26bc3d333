# LISTED-6: A lock can be confirmed though the device has taken no write

**State:** fixed

**Found by:** a reading of the journal, and then a trace on real processes.

**Showed:** A lock on a turbine whose PLC was silent was `confirmed`.

**Cause:** A sample showed a lock as soon as the actuator had it.

**Fix:** Samples mark each lock under which the device has taken no write, and a gateway confirms no such lock, nor any while the device is silent. An earlier fix only left those locks out, which a turbine that has lost its majority cannot do: see [READINGS-7](readings-7.md) and [readings-and-stops](../readings-and-stops.md). The mark needs no raise of the format, but the plant, the hosts and the gateway must run this build.

**Test:** `LockConfirmation.NeedsATakenWriteEvenOnceTheUnitHasLostItsMajority`, `tests/actuator/lock_report_test.cpp` and `GivesAReceiptOnlyOnceItHasTakenAWriteEvenIfItIsLeftAlone`.

**Cost:** A real turbine confirms a cycle or more later, and not at all while its PLC is off.

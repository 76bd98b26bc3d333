# DISKS-7: A witness whose disk hangs shows as sound

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** The gateway said `ok` with no alarm, and the next restart held every turbine.

**Cause:** The fix of [DURABLE-5](durable-5.md) saw only calls that had returned.

**Fix:** A load or save that has taken 5 s counts as failing, as a ledger's does.

**Test:** `AGatewaysDisk.IsFailingWhileItsWitnessHangs`.

**Cost:** none

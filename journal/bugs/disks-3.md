# DISKS-3: A gateway leaves though the other has its own entries only in memory

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** The staying gateway's audit disk was full. The other exited with 0 and was emptied, and after a restart 9 of 10 saved orders were in no trail.

**Cause:** The fix of [TRACED-3](traced-3.md) assumed that a log's writer has it.

**Fix:** The staying gateway must have synced those logs too, as far as they reached when the other began to leave.

**Test:** `ALeavingGateway.FailsIfTheOtherHasItsOwnEntriesOnlyInMemory`.

**Cost:** none

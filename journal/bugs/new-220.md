# NEW-220: If a host has lost its disk too, a keyed call just after the cold start lets a repeat apply twice

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** A power cut took the disks of both gateways and one host, which was then heard first. Repeats of saved changes were saved again. This was left of [NEW-206](new-206.md).

**Cause:** A use was dated by the cold start in its own report. The reports that had it were from before the new one, so it looked an hour old.

**Fix:** Every use is dated by the unit's present generation.

**Test:** `ALostClaim.IsNotForgottenWhileOnlyAReplicaWithANewDiskHasShownTheColdStart`.

**Cost:** none

**Attacked:** On real processes at 4fcb81be, the reported script passes. Three variants also held, once each, with no repeat applied at any of 12
turbines: the gateways hear the new disk's host last, nothing is cut, and both gateways start only with the late host while keyed calls go to both.

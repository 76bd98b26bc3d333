# FARM-20, PROMISES-9: A period that was not wholly metered never reaches a new disk

**State:** fixed

**Found by:** the audit.

**Showed:** 4 s of 2,400 were unmetered, and the new disk got none of the period's energy.

**Cause:** A row counted as final only if all its time was metered.

**Fix:** The exchange of readings in [FARM-15](farm-15.md). Every period that has ended by the sender's clock
is sent.

**Test:** `EnergyOnDisk.APeriodInWhichThePlantRestartedReachesANewDisk`.

**Cost:** None.

**Attacked:** New disks caught up in the drawn cases of [FARM-15](farm-15.md), through any number of restarts
of the plant. One whose clock was wrong at its start did not: [NEW-31](new-31.md).

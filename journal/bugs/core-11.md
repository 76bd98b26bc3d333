# CORE-11: A lock is lost behind six old holders

**State:** fixed

**Found by:** the audit.

**Showed:** Old disks brought back six holders who had long unlocked. A newer lock did not fit
beside them, and when they unlocked again the turbine ran.

**Cause:** Restoring a lock dropped whatever did not fit.

**Fix:** A request that restores locks may displace older holders (`Change::displaces`). The unit
does so for the turbine's newer set, and a gateway for its open entries.

**Test:** `Interlock.MakesRoomForTheTurbinesLockAmongHoldersThatOldDisksBroughtBack`,
`MaintenanceLocks.AreRestoredInPlaceOfSixOldHoldersButOfNoOpenLock`.

**Cost:** One byte in a request, in format 11.

**Attacked:** Six open locks against six other old holders. All six were restored before the hold
ended.

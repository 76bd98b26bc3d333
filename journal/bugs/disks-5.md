# DISKS-5: A gateway stays current after it has set its energy records aside

**State:** fixed

**Found by:** an independent test of the fixes to stores and handover.

**Showed:** It replaced a damaged `energy.db`, the other's disk was given up by the manual, and 5.05 kWh were lost.

**Cause:** The fix of [STORED-1](stored-1.md) kept a sweep's progress in memory, where it outlived the file.

**Fix:** A sweep starts over whenever the file is opened anew.

**Test:** `EnergyReport.IsSweptAgainOnceItsFileHasBeenReplaced`.

**Cost:** none

# UNIT-2: Cycles are commanded twice if the plant loses its disk and a host that was away boots first

**State:** fixed

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Host 2 missed a forced start, which leaps an hour. After a power cut it booted five seconds early. Cycles fell from 361677 to 360787, and 624 got two accepted commands. By P1 cycles do not go back while the replicas keep their disks.

**Cause:** `resumption` is only a clock's first guess (src/core/unit/replica.cpp). Any running clock overrides it, and cold starts ignore it.

**Fix:** If the turbine's disk is empty, or from an earlier generation, a cold start begins after the resumption that each replica found on its disk. To do so after every restart of the turbine caused [RAISE-1](raise-1.md). From format 13 it also does so after any other disk, unless a replica has run on, the disk was written at the end of the unit's last run, or the time is already within half an hour of the resumption. That needs a plant of this build. [The design](../one-survivor.md#empty-disks).

**Test:** `AUnit.CommandsNoCycleAgainThoughItsClocksResumeBeforeItsDisksDo`, `AUnit.CommandsNoCycleAgainThoughItsTurbineHasAnOldDiskOfItsGeneration` and `AUnit.KeepsTheTimeOfOtherUnitsIfAllOfItRestartsInGoodOrder`.

**Cost:** A unit's cycles leap by up to an hour, even if other units have kept the time, if its plant loses its disk as two of its hosts restart, or stops without warning as all three do.

# UNIT-2: Cycles are commanded twice if the plant loses its disk and a host that was away boots first

**State:** fixed

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Host 2 missed a forced start, which leaps an hour. After a power cut it booted five seconds early. Cycles fell from 361677 to 360787, and 624 got two accepted commands. By P1 cycles do not go back while the replicas keep their disks.

**Cause:** `resumption` is only a clock's first guess (src/core/unit/replica.cpp). Any running clock overrides it, and cold starts ignore it.

**Fix:** If the turbine has restarted, a cold start begins after the resumption that each replica found on its disk. That covers an old disk at the turbine as well as an empty one, and needs no raise of the format.

**Test:** `AUnit.CommandsNoCycleAgainThoughItsClocksResumeBeforeItsDisksDo`.

**Cost:** If a plant and two of a unit's hosts restart while another clock keeps the time, that unit's cycles leap by up to an hour.

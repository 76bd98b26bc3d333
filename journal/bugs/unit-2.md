# UNIT-2: Cycles are commanded twice if the plant loses its disk and a host that was away boots first

**State:** open, tried

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Host 2 missed a forced start, which leaps an hour. After a power cut it booted five seconds early. Cycles fell from 361677 to 360787, and 624 got two accepted commands. By P1 cycles do not go back while the replicas keep their disks.

**Cause:** `resumption` is only a clock's first guess (src/core/unit/replica.cpp). Any running clock overrides it, and cold starts ignore it.

**Fix:** If the turbine's disk is empty, or from an earlier generation, a cold start begins after the resumption that each replica found on its disk. That mends the case, and needs no raise of the format. To do so after every restart of the turbine caused [RAISE-1](raise-1.md). So, by the code, cycles can still repeat if the plant gets a copy of its disk that is over an hour old but of the present generation.

**Test:** None yet. What is open has not been reproduced. `AUnit.CommandsNoCycleAgainThoughItsClocksResumeBeforeItsDisksDo` guards the rest.

**Cost:** If a plant loses its disk and two of a unit's hosts restart, that unit's cycles leap by up to an hour, even if another clock has kept the time.

# UNIT-2: Cycles are commanded twice if the plant loses its disk and a host that was away boots first

**State:** open, not reached

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** Host 2 missed a forced start, which leaps an hour. After a power cut it booted five seconds early. Cycles fell from 361677 to 360787, and 624 got two accepted commands. By P1 cycles do not go back while the replicas keep their disks.

**Cause:** `resumption` is only a clock's first guess (src/core/unit/replica.cpp). Any running clock overrides it, and cold starts ignore it.

**Fix:** None yet. To try: leap past every reported resumption if the turbine had no disk.

**Test:** `tests/open_bugs/unit/cycles_are_commanded_twice_if_a_host_that_was_away_boots_first.py`.

**Cost:** none

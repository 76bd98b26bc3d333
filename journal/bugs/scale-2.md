# SCALE-2: Short stalls of the machine grow into safe stops

**State:** open, tried

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** With 400 turbines and one host at a time returning empty, two drills of three broke P4. In one no stall was over 7.9 ms, yet 56 turbines stopped briefly. The third, on a quiet machine, missed nothing.

**Cause:** With 30% of every core taken in stalls of 0.5 ms, 80 turbines on four cores stop in the same way. The guardian moves lanes to cores that are no better, where three lanes then shed for up to a second. With no moves that run missed nothing. But stalls of 1.5 to 2 ms cost three to nine times as much without moves ([stalls-and-shedding](../stalls-and-shedding.md)).

**Fix:** In part: [STRESS-5](stress-5.md) and [SHED-1](shed-1.md), by which shed replicas delayed others as they caught up. The moves stay. Five such drills have since [missed nothing](../promise-check-runs.md#400-turbines-at-55a7e42a) on a quiet machine. To try: let a lane go home as soon as its core is seen to serve others on time.

**Test:** `tests/open_bugs/drills/reboot.toml`, which needs 32 cores and does not show it every time.

**Cost:** none

# LISTED-27: After forced starts, a unit can stay blocked as `disks_disagree`

**State:** open, not reached

**Found by:** a review of the project's own record ([fresh-seeds](../fresh-seeds.md)). It has been reproduced.

**Showed:** In one seed of 13,200, `tidal campaign --seeds 7302510 --only directed`, turbine 1 never returns. One disk has a new generation, another has revision 16 of the old, and nobody forces again. That breaks G2 and P9.

**Cause:** Traced with 3bddfc9d. Revisions 14 to 16 reached one disk. While that replica was down, the simulated engineer forced a cold start from revision 13, and a power cut followed. The next search found a disk with orders that the newest generation had never taken in, and `would_lose_orders_of` in src/core/unit/cold_start.cpp blocked it. The scenario has no engineer after that, since the generator adds one only where two disks are destroyed.

In this build the same scenario's earlier force, from revision 16, takes effect at 4.5 s, so no disk is passed over. The block itself is as it was. Seed 4023877 ends in the same block: revisions 164 and 165 are on the disk of a paused host, and the start is forced from 163.

**Fix:** None, since we hold the report to be wrong. The unit cannot tell those orders from acknowledged ones whose other disk was lost, and the engineer had not seen them. By P9 it must then wait for an engineer and say why, as it does. With one more force at 10 s, 3bddfc9d recovers in that scenario. Without the block, [LISTED-47](listed-47.md) loses a saved limit.

**Test:** `tests/open_bugs/unit/a_unit_stays_blocked_after_forced_starts.py`, now with that seed. `AUnit.NeedsASecondForceIfADiskThatTheFirstPassedOverReturnsInAPowerCut` makes the same block, and ends it.

**Cost:** none

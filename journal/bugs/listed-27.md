# LISTED-27: After forced starts, a unit can stay blocked as `disks_disagree`

**State:** open, not reached

**Found by:** a review of the project's own record ([fresh-seeds](../fresh-seeds.md)). It has been reproduced.

**Showed:** In one seed of 13,200, `tidal campaign --seeds 7302510 --only directed`, turbine 1 never returns. One disk has a new generation, another has revision 16 of the old, and nobody forces again. That breaks G2 and P9.

**Cause:** Probably `would_lose_orders_of` in src/core/unit/cold_start.cpp. Either the block is needless here, or the simulated engineer should end it.

**Fix:** None yet. To try: find out which. Do not remove that block, which mended [LISTED-47](listed-47.md).

**Test:** `tests/open_bugs/unit/a_unit_stays_blocked_after_forced_starts.py`. In format 13 that scenario recovers. Why is not traced, so the bug stays open.

**Cost:** none

# LISTED-63: `tidal check` has blind spots, and a partly judged run exits with 0

**State:** open, not reached

**Found by:** a review of the project's own record ([known-faults](../known-faults.md)). It has been reproduced, as far as its test goes.

**Showed:** It misses unordered moves or switches, a wrongly blamed law, stalls that Tidal caused, and a unit that is dead after any two lost disks. That breaks T1.

**Cause:** The records hold no orders for moves, and src/lab/check takes a blame or a stall on trust.

**Fix:** None yet. To try: record those orders, and exit with another status when a promise was not judged.

**Test:** `tests/open_bugs/unit/a_partly_judged_run_exits_0.py`, for the exit status.

**Cost:** none

# UPKEEP-4: New turbines move to a drained spare

**State:** open, not reached

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** An idle spare was drained, in format 13, and the site grew from 2 to 4 turbines. `tidal hosts` still called the spare "drained", and not "partly drained". A host then died, and the two new units moved to that spare. That breaks G3, and the manual's "Nothing gives a drained host a replica". It showed in 2 of 2 runs, and not when the drain followed the growth. No fix caused it, but that of [MOVES-4](moves-4.md) misses it.

**Cause:** A new unit starts with no drain, and `tidal grow` does not refuse a drained spare. `count_drain` in src/gateway/monitoring/snapshot.cpp calls an unused host drained if any one unit has its drain.

**Fix:** None yet.

**Test:** `tests/open_bugs/moves/new_turbines_ignore_a_spares_drain.py`

# LISTED-37: With 1,000 turbines, a server that returned empty latched 39

**State:** open, not reached

**Found by:** a review of the project's own record ([busy-or-stalled](../busy-or-stalled.md)). It rests on that record, and has not been reproduced since.

**Showed:** That was on a quiet VM, with bench/scenarios/server-returns.toml, and did not recur. It breaks P4, P7 and B6.

**Cause:** Not traced. src/site/supervisor/lane_guardian.cpp still moves a dying host's lanes.

**Fix:** None yet. To try: repeat the drill with seeds 8201 and 8203, and trace it.

**Test:** None yet. It needs 32 cores, and does not show at will.

**Cost:** none

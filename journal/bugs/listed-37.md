# LISTED-37: With 1,000 turbines, a server that returned empty latched 39

**State:** open, tried

**Found by:** a review of the project's own record ([busy-or-stalled](../busy-or-stalled.md)). It rests on that record, and has not been reproduced since.

**Showed:** That was on a quiet VM, with bench/scenarios/server-returns.toml, and did not recur. It breaks P4, P7 and B6.

**Cause:** Not traced. [STRESS-5](stress-5.md) and [SHED-1](shed-1.md) would each add to it. src/site/supervisor/lane_guardian.cpp still moves a dying host's lanes.

**Fix:** Those two. On hosts of one core, a host's return cost 100 and 160 turbines no cycle, and 190 turbines 109 ([stalls-and-shedding](../stalls-and-shedding.md)). The drill itself has not been run again.

**Test:** `bench/scenarios/server-returns.toml`, as a drill. It needs 32 cores, and does not show it at will.

**Cost:** none

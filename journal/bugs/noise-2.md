# NOISE-2: The checker says "at most one replica lost" where two were late

**State:** fixed

**Found by:** the audit.

**Showed:** In all 11 traced breaches on a busy machine, a replica was 3 ms or more late with no stall on record. The verdict said that at most one was lost, or that nothing else was at fault.

**Cause:** The only witness was the stall detector. It runs above the replicas, so it sees no queue of them, and it ignored delays under two slots.

**Fix:** Each controller records a wake that ends over a slot late, with its core and its time on the run queue. A drill records the migrator's moves, each core's steal time and the detector's short delays. A breach now names the late nodes, and says whether the machine had withheld their cores. Nothing new is excused. See [drills.md](../../docs/drills.md#who-was-late-and-why).

**Test:** `LateNodes.*`, `LatenessMeter.*`, `StallDetector.*`, `Steal.*`.

**Cost:** Three kinds of record in format 11. A controller reads one small file of the kernel's five times a second, and after each late wake. The time on the run queue is an upper bound.

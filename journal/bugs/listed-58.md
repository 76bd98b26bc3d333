# LISTED-58: At 5% of steal time, real-time tests excuse every breach of service

**State:** open, not reached

**Found by:** a review of the project's own record ([NOISE-3](noise-3.md), [drills-under-steal](../drills-under-steal.md)). It has been reproduced, as far as its test goes.

**Showed:** Each becomes a skip, whatever its cause, and one full CI run skipped 11. At 2 to 5%, or in a stall of 0.4 s, tests fail by chance. That hides breaches of P4 and P7.

**Cause:** `was_heavily_starved` in src/lab/check/report.cpp judges the whole run.

**Fix:** None yet. To try: excuse a cycle only by an outside stall that overlaps it. Too few judged cycles is "not judged", and no pass.

**Test:** `StealElsewhere.DISABLED_ExcusesNoCyclesThatPunctualReplicasMissed`.

**Cost:** none

# LISTED-29: A process that hangs before its first answer is never killed

**State:** open, not reached

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md)). It has been reproduced.

**Showed:** A replica that hung at its host's start, or just after an earlier hang, was still hung after 40 s. That breaks G1 and P19.

**Cause:** src/site/supervisor/hang_watch.cpp watches a process only once it has answered.

**Fix:** None yet. To try: add a deadline for the start.

**Test:** `tests/open_bugs/cluster/replica_that_hangs_at_its_start_is_never_restarted.py`.

**Cost:** none

# MOVES-10: A repeated drain says that a dead spare runs the replicas

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** Five seconds after the spare died, `tidal drain 0` exited with 0 and "a spare runs its replicas". Every unit had two. By G15 the loss of another host then stops nothing.

**Cause:** `is_emptied` in src/gateway/link/drainer.cpp and `state_after_drain` ignore the spare's health.

**Fix:** None yet. To try: say that the spare is lost.

**Test:** `tests/open_bugs/moves/drain_says_that_a_dead_spare_runs_the_replicas.py`.

**Cost:** none

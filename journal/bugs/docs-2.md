# DOCS-2: Two replicas that are killed and back in 100 ms never ride through, though the documents say so

**State:** open, not reached

**Showed:** `tidal demo lose-two-replicas --for 100ms` latched a safe stop in 19 of 19 tries. Two replicas that were paused for
100 ms latched in 0 of 6.

**Cause:** Two restarted replicas come back by a cold start. The generation changes, and the actuator then latches. P6 demands
that; the README and the example in docs/api.md promise otherwise.

**Fix:** None yet.

**Test:** `tests/bugs/docs/repro/two_replicas_back_in_100ms_do_not_ride_through.py`, as an expected failure.

**Cost:** none

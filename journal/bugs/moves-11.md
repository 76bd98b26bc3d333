# MOVES-11: The replicas of a host that was undrained while off never return

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** Host 0 was undrained while off, with the answer that its replicas will return. Host 1 was drained and undrained. Host 0 came back and stayed empty, until `hand-back`. That breaks G15.

**Cause:** `follow_move` in src/core/unit/membership.cpp overwrites the single `Drain::evacuated`.

**Fix:** None yet. To try: keep one flag for each replica.

**Test:** `tests/open_bugs/moves/an_undrained_hosts_replicas_never_return.py`.

**Cost:** none

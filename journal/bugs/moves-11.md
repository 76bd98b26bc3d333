# MOVES-11: The replicas of a host that was undrained while off never return

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** Host 0 was undrained while off, with the answer that its replicas will return. Host 1 was drained and undrained. Host 0 came back and stayed empty, until `hand-back`. That breaks G15.

**Cause:** `follow_move` in src/core/unit/membership.cpp overwrites the single `Drain::evacuated`.

**Fix:** Format 13 has a bit for each replica that has yet to return, and a unit moves back any of them whose host runs.

**Test:** `Evacuation.EndsForAHostThatWasUndrainedWhileOffThoughAnotherWasDrainedSince`.

**Cost:** It acts only once the format is 13.

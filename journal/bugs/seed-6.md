# SEED-6: A host's return costs cycles on busy cores, where its absence cost none

**State:** open, not reached

**Found by:** runs of the simulator on shared cores.

**Showed:** A host that came back on cores that were nearly full made healthy units miss cycles, which breaks the last clause of P7.

**Cause:** Not traced. Replicas that join have no budget of CPU of their own.

**Fix:** None yet. Joiners should get only what is left after the votes.

**Test:** `tests/open_bugs/scenarios/rejoin-on-a-busy-core.toml`.

**Cost:** none

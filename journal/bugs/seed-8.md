# SEED-8: On busy cores, the last turbines of a station may never start

**State:** open, not reached

**Found by:** runs of the simulator on shared cores.

**Showed:** With 200 turbines on three hosts of one core each, a few turbines at the ends of their stations had no command 20 s after a cold start.
That happened for 2 of 26 seeds at 2826b930, and for 4 of 28 in format 14. Those turbines stay stopped.

**Cause:** One of their replicas never becomes sure of its clock, and a first start needs all three. Why it does not is not traced.

**Fix:** None yet. Replicas that share a host could share one clock, so that a replica's place in the queue would not matter.

**Test:** `tests/open_bugs/scenarios/cold-start-on-busy-cores.toml`.

**Cost:** none

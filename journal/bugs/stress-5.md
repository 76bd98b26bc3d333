# STRESS-5: Replicas that resume from a pause hold up the healthy ones beside them

**State:** open, not reached

**Found by:** an independent test of lanes, networks and clock sources.

**Showed:** Of 100 turbines on half-busy cores, each unit's replica 0 was paused for 1.8 s. About half the resumptions cost 3 to 119 cycles, and kills cost none. By P7 a rejoin delays no healthy loop.

**Cause:** Probably only a new incarnation gets the joiner's priority (src/os/shell/controller.cpp), so a resumed replica catches up at full priority.

**Fix:** None yet. To try: give a replica that is behind the joiner's priority, unless its unit needs it for a pair.

**Test:** `tests/open_bugs/stress/resumed_replicas_hold_up_healthy_ones.py`.

**Cost:** none

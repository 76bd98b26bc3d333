# MOVES-3: A stage puts replicas on a drained host, so two drains stop a turbine

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** `grow` gave drained host 0 three replicas, and `drain 1` then exited with 0. Stopping both hosts latched a turbine. By G4 that exit means that the host may stop.

**Cause:** Only the units that are present at a drain know of it, and src/client/stage_rollout.cpp does not look for drains.

**Fix:** None yet. To try: refuse a stage that adds to a drained host, also when it is resumed.

**Test:** `tests/open_bugs/moves/a_stage_puts_replicas_on_a_drained_host.py`.

**Cost:** none

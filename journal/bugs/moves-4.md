# MOVES-4: The drain of a host that a spare has replaced holds nothing

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** `drain 0`, `hand-back` and `drain 1 --in-place` each exited with 0, though the hand-back had refilled host 0. Stopping both latched every turbine. By G4 a drain lasts until `tidal undrain`.

**Cause:** `replicas_of_host` in src/gateway/link/drainer.cpp leaves out replicas that were taken over, so no unit records the drain.

**Fix:** None yet. To try: record it in the units that are planned on that host, and read it back.

**Test:** `tests/open_bugs/moves/the_drain_of_a_replaced_host_holds_nothing.py`.

**Cost:** none

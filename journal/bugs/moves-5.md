# MOVES-5: An interrupted `tidal retire --turbine` can never be finished by repeating it

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** A machine with a gateway missed one reload. Every repeat, and every other stage, then failed with "the stop is not saved". By G5 a repeat goes on.

**Cause:** src/client/stage_rollout.cpp locks the turbine again before it reloads anything, though its unit no longer exists.

**Fix:** None yet. To try: note in `stage.lock` that the turbine was stopped, and do only what is missing.

**Test:** `tests/open_bugs/moves/an_interrupted_retirement_can_never_be_finished.py`.

**Cost:** none

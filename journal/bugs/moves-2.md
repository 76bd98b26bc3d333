# MOVES-2: One unfit spare keeps the sound spare from ever taking over

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** The first of two spares could not reach the plant, and a host died. Both spares stayed idle, with no alarm, and the next host's loss stopped every turbine. By G3 a spare takes over.

**Cause:** src/core/unit/reconfiguration.cpp always picks the first spare that is heard, and never gives up a learner.

**Fix:** None yet. To try: abandon a move that makes no progress, and try the next spare.

**Test:** `tests/open_bugs/moves/one_unfit_spare_keeps_the_sound_one_idle.py`.

**Cost:** none

# MOVES-12: `tidal grow` refuses its own plan as an "unsound schedule"

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** After four stages a host could not be added, and no repeat helps. About 2,900 other random stages did not show it. G5 promises growth.

**Cause:** src/core/schedule/rebalance.cpp ends in a local minimum, with a fixed seed.

**Fix:** None yet. To try: search again with another stream when the plan is unbalanced.

**Test:** `tests/open_bugs/moves/grow_refuses_its_own_plan.py`.

**Cost:** none

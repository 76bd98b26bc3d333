# TOOLS-14: `retire --host` advises a retirement that `retire --turbine` refuses

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** With two hosts of one unit gone, it said "mend or retire that turbine first". That failed with "the stop is not saved", so the four other turbines stayed on two replicas. That breaks G5 and G20.

**Cause:** `leave_out_silent` in src/client/stage_rollout.cpp needs two replicas that are heard. Otherwise a lock must be saved, though the turbine has latched.

**Fix:** None yet. To try: let a latched turbine without a majority be retired, or advise what works.

**Test:** `tests/open_bugs/moves/retire_asks_for_a_retirement_that_it_refuses.py`.

**Cost:** none

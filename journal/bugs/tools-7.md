# TOOLS-7: A repeated `tidal grow` starts a turbine whose saved stop was restored or confirmed

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** An operator stopped an added turbine, which stayed so through a total loss and a restore, or a forced cold start. The same `grow` then said "The config says so already", and started it. That breaks G5, G8, G20 and P17.

**Cause:** `finish` in src/client/stage_rollout.cpp gives first orders on every run, to any unit with no revision. An added unit is stopped by default, so neither the restore nor the witness gives the stop again.

**Fix:** None yet. To try: give first orders only while the stage is in progress, and restore a stop even if it is the default.

**Test:** `tests/open_bugs/moves/a_repeated_growth_starts_a_turbine_whose_stop_was_restored.py`.

**Cost:** none

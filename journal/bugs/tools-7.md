# TOOLS-7: A repeated `tidal grow` starts a turbine whose saved stop was restored or confirmed

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** An operator stopped an added turbine, which stayed so through a total loss and a restore, or a forced cold start. The same `grow` then said "The config says so already", and started it. That breaks G5, G8, G20 and P17.

**Cause:** `finish` in src/client/stage_rollout.cpp gives first orders on every run, to any unit with no revision. An added unit is stopped by default, so neither the restore nor the witness gives the stop again.

**Fix:** As a stage finishes, it notes in `stage.lock` each turbine to which it owes a first order, and removes the note once that is given. Only a noted turbine gets one. A restore also gives a stop that the unit shows already, so that it counts as an order.

So does the witness. A unit that is stopped, but has never reported a saved stop, lacks the witnessed one. The gateway objects, and a confirmation or a forced cold start gives that stop again, so a first order meets a conflict.

**Test:** The trial `a_repeated_growth_starts_no_turbine_whose_unit_has_lost_its_stop`, `AWitness.RetakesAStopThatTheEmptyDisksOfAnAddedTurbineHaveByDefault` and `AWitness.ObjectsToAnotherHistoryThatHasItsStopOnlyByDefault`.

**Cost:** If a growth's last step is repeated from another copy of the site's folder, its turbines stay switched off. So does one whose unit loses its disks before its first order.

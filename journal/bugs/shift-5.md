# SHIFT-5: An export limit with a very fast ramp raises `export_exceeded` for a farm that obeys it

**State:** fixed

**Found by:** an independent test of plain use by operators and their programs.

**Showed:** After `tidal export-limit 600000W --ramp 1000MW/s` the farm was under the limit in under 3 s, and stayed there. About 5 s after the order the high alarm `export_exceeded` was raised, whose advice is to stop turbines. docs/export-limit.md has that alarm only from 30 s after a change and its ramp (X8). It showed in 3 runs of 4, and in 2 of 3 at 20 MW/s. The default ramp raised none.

**Cause:** `ExportController::add_mean` in src/gateway/link/export_controller.cpp compares the 10 s mean with the highest target that it has sampled, and allows no time for shedding. If the farm was free and the ramp is over by a gateway's first sample, the seconds of shedding count against the new limit. `AlarmRules::on_array` takes that as it is.

**Fix:** The mean is compared with the highest target of the last 15 s, which leaves five for shedding. For a farm that was free, its output stands for the target before.

**Test:** `ExportControl.DoesNotCallALimitExceededWhileTheFarmShedsAfterAStep`.

**Cost:** A gateway that has just started sees a steady excess 15 s later.

# SIM-13: A delay of 1 µs on a link excuses every gap and stop

**State:** fixed

**Showed:** A stop with no cause broke P4, but passed once the hosts' links had 1 µs more delay.

**Cause:** Any `degrade` that delayed at all made its target count as lost.

**Fix:** A `degrade` makes no node lost while its link, with the healthy delay and jitter, stays within the plan's network delay. P4 is still called held in a run whose faults do excuse all of it.

**Test:** `ScenarioRunner.RecordsWhetherADegradeIsNothingButLightLoss`.

**Cost:** none

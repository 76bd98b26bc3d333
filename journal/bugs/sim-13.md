# SIM-13: P4 is called held in a run whose faults excuse all of it

**State:** open, tried

**Showed:** A stop with no cause broke P4, but passed once the hosts' links had 1 µs more delay.

**Cause:** Any `degrade` that delayed at all made its target count as lost.

**Fix:** A `degrade` makes no node lost while its link, with the healthy delay and jitter, stays within the plan's network delay.

**Remains:** With 20 ms on every host's links, 599 of 600 cycles are unserved and P4 is `held`,
where it was not judged (`tests/bugs/sim/repro/p4_is_called_held_when_all_of_it_is_excused.py`). A
delay of 1 µs no longer excuses anything.

**Test:** `ScenarioRunner.RecordsWhetherADegradeIsNothingButLightLoss`.

**Cost:** none

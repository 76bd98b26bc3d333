# SIM-13: P4 is called held in a run whose faults excuse all of it

**State:** fixed

**Found by:** the audit.

**Showed:** A stop with no cause broke P4, but passed once the hosts' links had 1 µs more delay. With 20 ms,
599 of 600 cycles were unserved, and P4 was `held`.

**Cause:** Any `degrade` that delayed at all made its target count as lost. And every cycle counted as a
check of P4 that had held, as did every excused gap and stop.

**Fix:** A `degrade` makes no node lost while its link, with the healthy delay and jitter, stays within the
plan's network delay. P4 counts only the cycles in which a gap would have broken it. With none it is
`not judged`. If only some turbines have none it is `partly judged`, and the report says how many.

**Test:** `ScenarioRunner.RecordsWhetherADegradeIsNothingButLightLoss`,
`P4sVerdict.IsNotHeldWhereFaultsExcuseAnEntireRun`, `P4.CountsNoCheckInCyclesThatAreExcused`.

**Cost:** none

**Attacked:** With 50 us more delay on every host, a stop whose cause was taken out of the records broke P4. With 20 ms, P4 was
not judged.

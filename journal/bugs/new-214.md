# NEW-214: A gateway that wakes raises an alarm for a fault that was brief

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** A gateway was paused for 6 s while another took under a second to restart. On waking it raised `gateway_lost`.

**Cause:** In its first review it still took its peer for lost, and counted its whole pause as time in which the fault had lasted.
This was left of [NEW-193](new-193.md).

**Fix:** More than a second without a review counts as 0.2 s of a fault.

**Test:** `AlarmsOfFourGateways.OneThatWakesRaisesNoAlarmForAFaultThatEndedInItsPause`, and its script in `tests/bugs/cases.tsv`.

**Cost:** A gateway that wakes waits out the rest of an alarm's delay. Safe stops have none.

# SIM-2, CORE-9, SITE-7: With the plant's disk failing, one stall leaves every turbine uncontrolled

**State:** fixed

**Found by:** the audit.

**Showed:** The plant's saves failed, and it was paused once for 60 to 100 ms. No turbine opened a cycle until the disk worked again. None stopped, and no stop could be ordered.

**Cause:** A gap of over four cycles beyond the lease had to be saved first, and that wait had no limit. The watchdog and the overspeed trip ran only in opened cycles.

**Fix:** Both protections now run at every wake ([SIM-1](sim-1.md)). And once a save is four cycles overdue, a gap goes through unsaved, if the turbine is synchronized with its replicas and its oscillator accounts for the gap to within a minute. A leap of the clock still waits for the disk, with the turbine stopped.

**Test:** `TurbineNodeTest.RunsOnWithoutItsDiskEvenAfterAStall`, with a planted bug. Three tests beside it hold the limits.

**Cost:** While the disk is bad, skipped cycles are as unsaved as consecutive ones already were.

**Attacked:** Random runs with the plant's disk slow, full or failing, beside pauses, clock steps
and power cuts. None ran on uncontrolled.

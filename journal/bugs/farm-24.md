# FARM-24, PROMISES-13: A meter's jump is believed after a site restart

**State:** fixed

**Found by:** the audit.

**Showed:** A turbine of 500 kW was reported to have made 900 kWh in a few seconds.

**Cause:** The cycles' leap of an hour was taken for time in which it could have.

**Fix:** Cycles that have gone on by about an hour or more may have leapt, so that hour does not count,
unless the wall clock has gone back.

**Test:** `Meter.AJumpIsNotBelievedBecauseCyclesLeaptWhenTheSiteRestarted`,
`Meter.AJumpIsNotBelievedThoughTheSiteWasDownForPartOfTheLeap`.

**Cost:** If a clock is set back by more than half of its gateway's downtime, and that was about an hour
or more, the gap may be shown as
unmetered.

**Attacked:** After a blackout of 20 minutes the same jump of 900 kWh was still believed. That is fixed.

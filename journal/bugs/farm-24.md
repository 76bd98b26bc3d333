# FARM-24, PROMISES-13: A meter's jump is believed after a site restart

**State:** fixed

**Showed:** A turbine of 500 kW was reported to have made 900 kWh in a few seconds.

**Cause:** The cycles' leap of an hour was taken for time in which it could have.

**Fix:** Cycles bound the energy only if they have gained less than 45 minutes on the wall clock, or that has
gone back.

**Test:** `Meter.AJumpIsNotBelievedBecauseCyclesLeaptWhenTheSiteRestarted`.

**Cost:** If a clock is set back by more than that while its gateway is down, the gap may be shown as
unmetered.

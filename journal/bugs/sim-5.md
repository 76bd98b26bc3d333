# SIM-5: `tidal check` passes a minute without a command or a stop

**State:** fixed

**Showed:** A turbine opened no cycle for 60 s. Every promise "held", and the farm "kept running".

**Cause:** Service and the limits of P6 were counted in cycles, and that minute was one cycle.

**Fix:** P6 is also broken if a running turbine goes the true time of 50 cycles with neither a command nor a stop, not counting the time for which its plant was paused, stalled or dead. That time counts in `longest_unserved`.

**Test:** `FalsePasses.AMinuteInWhichTheTurbineOpensNoCycle`.

**Cost:** none

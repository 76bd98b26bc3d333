# SIM-5: `tidal check` passes a minute without a command or a stop

**State:** fixed

**Found by:** the audit.

**Showed:** A turbine opened no cycle for 60 s. Every promise "held", and the farm "kept running".

**Cause:** Service and the limits of P6 were counted in cycles, and that minute was one cycle.

**Fix:** P6 is also broken if a running turbine goes the true time of 50 cycles with neither a command nor a stop, not counting the time for which its plant was paused, stalled or dead. That time counts in `longest_unserved`.

**Test:** `FalsePasses.AMinuteInWhichTheTurbineOpensNoCycle`.

**Cost:** none

**Attacked:** A plant's clock stepped back by 8 s and a plant paused for 5 s were simulated, and neither raised a false alarm. No
record with a long lapse was forged, so the rule's power to catch one was not tested.

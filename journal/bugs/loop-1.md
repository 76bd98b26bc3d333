# LOOP-1: A device that is as slow as the manual allows swings its turbine above a power limit

**State:** fixed

**Found by:** a sweep of devices in virtual time.

**Showed:** With reads and writes of 70 ms each, within the manual's 180 ms, a limit of 300 kW gave peaks of 433 kW and a mean of 305 kW. That breaks X1.

**Cause:** The 180 ms kept the device's watchdog fed. Nothing bounded the delay from the rotor's speed to the law's answer.

**Fix:** The whole loop may take 130 ms. The map is held to that, `tidal-turbine check` times the replies, and in service a loop that stays too slow for 10 s latches `turbine_fault` ([two-speeds](../two-speeds.md)).

**Test:** `TheLoopsContract.HoldsAPowerLimitInEveryCorner`, `TheLoopsContract.StopsATurbineOneStepBeyondAnyCorner` and `Check.FindsADeviceThatIsTooSlowAndACounterThatStandsStill`.

**Cost:** A device whose loop takes over 130 ms is refused, though some such ran well enough.

# LISTED-44: A stalled plant latches real turbines as "flow is stale"

**State:** fixed

**Found by:** a review of the project's own record ([real-turbines](../real-turbines.md)). It has been reproduced, as far as its test goes.

**Showed:** The sensor is sound. `tidal-turbine check` also times no writes, so it passes a slow device. That breaks R4 and R8.

**Cause:** src/core/sensors/sensor_monitor.cpp counts the plant's own stall into a reading's age.

**Fix:** The time for which the plant stood still does not count towards a stale input's alarm. The value is still stale, so no law acts on it. `check` estimates the writes from its reads.

**Test:** `OrdinaryReadings.IncludeThoseThatGrewOldWhileThePlantStoodStill` and `Check.CountsTheRequestsOfADemand`.

**Cost:** A device that dies during a stall is found up to 100 ms later.

# LISTED-44: A stalled plant latches real turbines as "flow is stale"

**State:** open, not reached

**Found by:** a review of the project's own record ([real-turbines](../real-turbines.md)). It rests on that record, and has not been reproduced since.

**Showed:** The sensor is sound. `tidal-turbine check` also times no writes, so it passes a slow device. That breaks R4 and R8.

**Cause:** src/core/sensors/sensor_monitor.cpp counts the plant's own stall into a reading's age.

**Fix:** None yet. To try: give the driver one poll after a stall, and time writes in `check`.

**Test:** None yet. There has been no time to write one.

**Cost:** none

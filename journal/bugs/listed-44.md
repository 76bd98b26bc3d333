# LISTED-44: A stalled plant latches real turbines as "flow is stale"

**State:** open, not reached

**Found by:** a review of the project's own record ([real-turbines](../real-turbines.md)). It has been reproduced, as far as its test goes.

**Showed:** The sensor is sound. `tidal-turbine check` also times no writes, so it passes a slow device. That breaks R4 and R8.

**Cause:** src/core/sensors/sensor_monitor.cpp counts the plant's own stall into a reading's age.

**Fix:** None yet. To try: give the driver one poll after a stall, and time writes in `check`.

**Test:** `tests/open_bugs/device/a_stalled_plant_blames_a_sound_sensor.py`, for the stall.

**Cost:** none

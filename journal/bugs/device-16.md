# DEVICE-16: In the safe state, `safe` values never reach a device behind a driver's library

**State:** open, not reached

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With `safe = 90`, a stop of the service leaves `pitch_demand` at 69°. The heartbeat is 0, so the device does stop. docs/turbine-map.md calls `safe` an output's value in the safe state.

**Cause:** src/turbine/drivers/library_driver.cpp passes no values, and `TidalSignal` has none.

**Fix:** None yet. To try: give drivers the safe values.

**Test:** `tests/open_bugs/device/safe_values_never_reach_a_device_behind_a_library.py`.

**Cost:** none

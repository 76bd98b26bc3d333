# DEVICE-16: In the safe state, `safe` values never reach a device behind a driver's library

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With `safe = 90`, a stop of the service leaves `pitch_demand` at 69°. The heartbeat is 0, so the device does stop. docs/turbine-map.md calls `safe` an output's value in the safe state.

**Cause:** src/turbine/drivers/library_driver.cpp passes no values, and `TidalSignal` has none.

**Fix:** A driver has a sixth function, `tidal_driver_write_safe_values`. One that lacks it is refused ([FEATHER-1](feather-1.md)). The last release ignores the function, so one library serves both ([late-demands](../late-demands.md)).

**Test:** `FilesDriver.FeathersInTheSafeStateButLeavesTheTorque` and `FilesDriver.ThatCannotWriteSafeValuesIsRefusedEverywhere`.

**Cost:** The owner of an older driver must add the function before upgrading a plant.

# DEVICE-16: In the safe state, `safe` values never reach a device behind a driver's library

**State:** open, tried

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** With `safe = 90`, a stop of the service leaves `pitch_demand` at 69°. The heartbeat is 0, so the device does stop. docs/turbine-map.md calls `safe` an output's value in the safe state.

**Cause:** src/turbine/drivers/library_driver.cpp passes no values, and `TidalSignal` has none.

**Fix:** Version 2 of `tidal_driver.h` gives a driver the safe values, and the example writes them. One that was built for version 1 is still loaded, and writes none.

**Test:** None yet. The tests have no driver for version 1. `FilesDriver.FeathersInTheSafeStateButLeavesTheTorque`.

**Cost:** An owner's driver must be changed to write them. The last release refuses one that is built for version 2.

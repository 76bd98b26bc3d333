# FEATHER-1: A driver of the last release is given no default of 90° in the safe state

**State:** fixed

**Found by:** a reading of the fix of [DEVICE-16](device-16.md), repeated with the example driver.

**Showed:** A driver lacked `tidal_driver_write_safe_values`, and its map gave no `safe`. In the safe state its heartbeat went to 0, and its pitch demand stayed at 9.25°. The device must then feather by itself, but the manual gives the pitch a `safe` of 90° by default. 3bddfc9d does the same.

**Cause:** Such a driver has one function that writes outputs, and that writes all of them and feeds the watchdog.

**Fix:** Every driver must have `tidal_driver_write_safe_values`. One that lacks it is refused by `tidal-turbine check`, by `tidal init` and by the check before an upgrade, and is never loaded. The header's version stays 1, because the last release refuses any other, and one library must serve both.

**Test:** `FilesDriver.ThatCannotWriteSafeValuesIsRefusedEverywhere` and `FilesDriver.FeathersInTheSafeStateButLeavesTheTorque`.

**Cost:** The owner of such a driver must add the function before upgrading.

# FEATHER-1: A driver of the last release is given no default of 90° in the safe state

**State:** open, tried

**Found by:** a reading of the fix of [DEVICE-16](device-16.md), repeated with the example driver.

**Showed:** A driver lacked `tidal_driver_write_safe_values`, and its map gave no `safe`. In the safe state its heartbeat went to 0, and its pitch demand stayed at 9.25°. The device must then feather by itself, but the manual gives the pitch a `safe` of 90° by default. 3bddfc9d does the same.

**Cause:** Such a driver has one function that writes outputs, and that writes all of them and feeds the watchdog.

**Fix:** None is safe ([late-demands](../late-demands.md)). To write 90° through that function, Tidal must also give a torque and a brake, and make the device obey them. That could release the brake of a device that has stopped by itself, or apply it at speed. To refuse every such driver, as was tried first, stops turbines that follow the last release's manual. Only the driver's owner can add the function.

**Test:** `FilesDriver.DISABLED_FeathersInTheSafeStateThoughItCannotWriteSafeValues`.

**Cost:** none

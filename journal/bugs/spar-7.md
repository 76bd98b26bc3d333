# SPAR-7: `tidal-turbine check` refuses a driver that reads a slow input only when it is due

**State:** fixed

**Found by:** an independent test of real turbines behind a driver's library.

**Showed:** A driver read an oil temperature once a second, as `update_ms` said, and gave `TIDAL_NO_VALUE` in between. By tidal_driver.h that means "nothing was read this time, so the last value grows older". `tidal-turbine check` said "oil cannot be read: the driver gave no value" and exited with 1, in three runs of three, so commissioning cannot be done as written (G22, R4). In service such a turbine generates, but the plant's log keeps alternating between that line and "the device answers again".

**Cause:** `Commissioning::problem_with` in src/turbine/setup/commissioning.cpp takes any read without a value for a fault, however young the last value is. So does `DriverThread::read_channels` in src/turbine/drivers/driver_thread.cpp.

**Fix:** An input that a read leaves out is a fault only once its last value is stale, in the check and in the plant's log. The check still demands one value of each input while it watches.

**Test:** `FilesDriver.MayLeaveOutAnInputInACheckUntilItIsStale` and `FilesDriver.MayLeaveOutAnInputInServiceUntilItIsStale`.

**Cost:** The log names a missing input up to `stale_after_ms` later.

# SPAR-7: `tidal-turbine check` refuses a driver that reads a slow input only when it is due

**State:** open, not reached

**Found by:** an independent test of real turbines behind a driver's library.

**Showed:** A driver read an oil temperature once a second, as `update_ms` said, and gave `TIDAL_NO_VALUE` in between. By tidal_driver.h that means "nothing was read this time, so the last value grows older". `tidal-turbine check` said "oil cannot be read: the driver gave no value" and exited with 1, in three runs of three, so commissioning cannot be done as written (G22, R4). In service such a turbine generates, but the plant's log keeps alternating between that line and "the device answers again".

**Cause:** `Commissioning::problem_with` in src/turbine/setup/commissioning.cpp takes any read without a value for a fault, however young the last value is. So does `DriverThread::read_channels` in src/turbine/drivers/driver_thread.cpp.

**Fix:** None yet.

**Test:** `tests/open_bugs/device/check_refuses_a_driver_that_reads_a_slow_input_seldom.py`

# DEVICE-10: An old demand to run can reach a locked turbine

**State:** open, tried

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** With `timeout_ms = 5000` and one late reply, the PLC got a demand to run, and a new heartbeat, 3.7 s after a lock was saved.

**Cause:** A demand's age was checked once, before the first of its requests.

**Fix:** Mended for Modbus: each request and connection has the demand's deadline as its timeout, and the connection is reset when that passes. A driver in a library is not called after the deadline, and the newest demand follows a write that overran. But such a driver is not told the deadline, so one that blocks inside `tidal_driver_write` can still write late. That needs a new version of `tidal_driver.h`. The lock is not confirmed until a later write is taken.

**Test:** `ModbusDriver.SendsNoPartOfADemandAfterItsDeadline` and `FilesDriver.GetsNoDemandAfterItsDeadline`. `DriverThread.DISABLED_ADemandThatExpiresInsideADriverNeverReachesTheDevice` shows the rest.

**Cost:** A device that always needs over 200 ms for a demand stops as `turbine_fault`.

# DEVICE-10: An old demand to run can reach a locked turbine

**State:** open, tried

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** With `timeout_ms = 5000` and one late reply, the PLC got a demand to run, and a new heartbeat, 3.7 s after a lock was saved.

**Cause:** A demand's age was checked once, before the first of its requests.

**Fix:** Each Modbus request and connection has the demand's deadline as its timeout, and the connection is reset when that passes. Version 2 of `tidal_driver.h` gives a driver the deadline too, as `ms_left`, and the example obeys it. Only a driver can withdraw what it has begun to send, so an owner's must be changed to do the same. One that was built for version 1 is still loaded, and still has the bug.

**Test:** `ModbusDriver.SendsNoPartOfADemandAfterItsDeadline` and `FilesDriver.DropsADemandThatExpiresInsideIt`. `DriverThread.DISABLED_ADemandThatExpiresInsideADriverNeverReachesTheDevice` shows the rest.

**Cost:** A device that always needs over 200 ms for a demand stops as `turbine_fault`.

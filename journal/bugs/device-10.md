# DEVICE-10: An old demand to run can reach a locked turbine

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** With `timeout_ms = 5000` and one late reply, the PLC got a demand to run, and a new heartbeat, 3.7 s after a lock was saved.

**Cause:** A demand's age was checked once, before the first of its requests.

**Fix:** Each Modbus request and connection has the demand's deadline as its timeout, and the connection is reset when that passes. An owner's driver is not trusted to do the same: the kernel kills its process at the deadline, and its sockets discard what they hold when they are closed or a write fails ([late-demands](../late-demands.md)). A driver must still not report success for a demand that it has only queued, which tidal_driver.h now says.

**Test:** `ModbusDriver.SendsNoPartOfADemandAfterItsDeadline`, `FilesDriver.IsEndedIfADemandExpiresInsideIt` and `FilesDriver.LeavesNoPartOfAFailedDemandInItsSocket`. The first case waits for a stop that the late reply no longer causes. A copy that waits half a second instead shows the bug at 3bddfc9d, and passes now.

**Cost:** A device that always needs over 200 ms for a demand stops as `turbine_fault`. A driver whose write takes that long is opened anew. Its connections end with a reset.

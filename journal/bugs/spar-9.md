# SPAR-9: A driver's process that is paused just before a write is never replaced

**State:** fixed

**Found by:** an independent test of real turbines behind a driver's library.

**Showed:** A driver that opens at once had run for seconds, and its process got SIGSTOP. If its next call was a read, it was replaced, and the turbine went on. If that was a write, it was still there after 5 s, and the turbine had latched `flow is stale`. The log said nothing of the driver. That came within three pauses in three runs of three. Against a mock PLC it was one pause of six: no safe state was written, so only the PLC's watchdog stopped the rotor, and a lock was not confirmed. That breaks R6, and turbine-map.md's "if the demand grows 200 ms old first, the driver's process is killed". A driver that itself hangs in a write was replaced eight times of eight. It is not among what remains of [DEVICE-12](device-12.md).

**Cause:** `DriverProcess::call` in src/turbine/run/driver_process.cpp waits with a limit only for a read. A write's limit is a timer that the driver's own process sets, in `DemandGuard::write`, once it has taken the call and opened its device.

**Fix:** While it waits for any answer, the plant looks every 40 ms whether the process is stopped. It replaces one that stays so for 80 ms, or for 200 ms if the driver is slow to open, and the log says so.

**Test:** `FilesDriver.IsReplacedIfItsProcessIsPaused`.

**Cost:** none

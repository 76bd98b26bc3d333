# RETEST-13: A demand that takes 110 ms to write starves the heartbeat, and the status shows nothing

**State:** fixed

**Found by:** an independent test of the fixes to readings and the export limit, against a mock PLC.

**Showed:** With replies of 22 ms, five requests to write and eight to read, the PLC's watchdog tripped 37 times in 15 s. `check` passed, and the state was `generating`. docs/turbine-map.md gives a demand 200 ms, and by R4 slow replies stop nothing.

**Cause:** 3bddfc9d has it too, as [DEVICE-12](device-12.md). The fix of [READINGS-1](readings-1.md) limits that bug's fix: within a poll, src/turbine/drivers/driver_thread.cpp waits as long as the last write took. So heartbeats are over two writes apart, and nothing compares that with 200 ms.

**Fix:** A demand goes before any read that would make it late ([one-connection](../one-connection.md)). `check` counts the demands, and refuses a map that cannot keep both times. It does so for this one, which needs a `stale_after_ms` of 662 and had 600.

**Test:** `RequestSchedule.FeedsTheWatchdogThoughADemandTakesOverHalfOfItsTime` and `Check.CountsTheRequestsOfADemand`.

**Cost:** With so slow a device, writes take more than half of the time, and values grow older. A site that keeps this map gets stale inputs, and so a stop, by our reading. The case was rerun only with a `stale_after_ms` of 750: 37 trips of the watchdog before, and none now.

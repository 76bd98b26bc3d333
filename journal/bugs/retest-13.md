# RETEST-13: A demand that takes 110 ms to write starves the heartbeat, and the status shows nothing

**State:** open, not reached

**Found by:** an independent test of the fixes to readings and the export limit, against a mock PLC.

**Showed:** With replies of 22 ms, five requests to write and eight to read, the PLC's watchdog tripped 37 times in 15 s. `check` passed, and the state was `generating`. docs/turbine-map.md gives a demand 200 ms, and by R4 slow replies stop nothing.

**Cause:** 3bddfc9d has it too, as [DEVICE-12](device-12.md). The fix of [READINGS-1](readings-1.md) limits that bug's fix: within a poll, src/turbine/drivers/driver_thread.cpp waits as long as the last write took. So heartbeats are over two writes apart, and nothing compares that with 200 ms.

**Fix:** None yet. To try: end the wait in time for the next heartbeat, and have `check` refuse a map that cannot keep both times.

**Test:** `tests/open_bugs/device/slow_writes_starve_the_heartbeat.py`.

**Cost:** none

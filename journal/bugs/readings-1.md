# READINGS-1: Writes between reads made a healthy device stale

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With 10 ms replies, 11 requests to read, 5 to write and `stale_after_ms = 350`, a turbine latched "flow is stale" within 2 s.

**Cause:** This round's fix of [DEVICE-12](device-12.md) caused it. Values were dated from a poll's start and published at its end, so each write inside it counted twice in their age.

**Fix:** Each request's values are dated and published by themselves, and writes get at most half of a poll's time.

**Test:** `DriverThread.PublishesEachRequestsValuesBeforeThePollEnds`.

**Cost:** One sample may hold values of two polls. A demand that takes over 50 ms to write waits as long again for the next.

# HISTORY-3: A drained spare raises `spare_lost` when it is stopped

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** `tidal drain` said that the idle spare may be stopped. It was, and the alarm "an idle spare is lost" followed, in 3 runs of 3. By A4 a drained host raises none, and an ordinary host did not.

**Cause:** `is_drained` in src/gateway/monitoring/alarm_rules.cpp counts only the drains that units keep. That of an idle spare is kept by `NotedDrains`, which the alarm rules do not ask.

**Fix:** Units keep that drain, as [MOVES-4](moves-4.md) describes, and the alarm rules count it.

**Test:** `ADrainOfAnUnusedHost.LetsItStopWithoutAnAlarm`.

**Cost:** It acts only once the format is 13.

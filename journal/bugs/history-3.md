# HISTORY-3: A drained spare raises `spare_lost` when it is stopped

**State:** open, not reached

**Found by:** an independent test of clients' records under faults.

**Showed:** `tidal drain` said that the idle spare may be stopped. It was, and the alarm "an idle spare is lost" followed, in 3 runs of 3. By A4 a drained host raises none, and an ordinary host did not.

**Cause:** `is_drained` in src/gateway/monitoring/alarm_rules.cpp counts only the drains that units keep. That of an idle spare is kept by `NotedDrains`, which the alarm rules do not ask.

**Fix:** None yet.

**Test:** `tests/open_bugs/record/a_drained_spare_raises_an_alarm_when_it_is_stopped.py`.

# HISTORY-5: Each quick restart of a gateway moves all dates in its history back

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** After five orderly restarts, a gateway dated a latched stop 6 to 7 s earlier than before, and than the other gateway did. No clock was touched. The error adds up with every restart that takes under 2 s, and moves other events too. It showed in 3 runs of 3, and not if the gateway stayed off for 2.5 s. docs/watching.md has history dated by the wall clock, and by S6 a date that cannot be known is null.

**Cause:** `Timeline::Timeline` in src/gateway/monitoring/timeline.cpp counted every downtime as at least 2 s, and `utc_ms` counts back from the present.

**Fix:** Only a downtime below zero is replaced by 2 s.

**Test:** `TheHistory.KeepsItsDatesThroughQuickRestarts`.

**Cost:** none

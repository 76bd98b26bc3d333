# HISTORY-5: Each quick restart of a gateway moves all dates in its history back

**State:** open, not reached

**Found by:** an independent test of clients' records under faults.

**Showed:** After five orderly restarts, a gateway dated a latched stop 6 to 7 s earlier than before, and than the other gateway did. No clock was touched. The error adds up with every restart that takes under 2 s, and moves other events too. It showed in 3 runs of 3, and not if the gateway stayed off for 2.5 s. docs/watching.md has history dated by the wall clock, and by S6 a date that cannot be known is null.

**Cause:** `Timeline::Timeline` in src/gateway/monitoring/timeline.cpp counts every downtime as at least `least_downtime`, and `utc_ms` counts back from the present. `Timeline::record` then keeps that length, though the cycles show the true one.

**Fix:** None yet.

**Test:** `tests/open_bugs/record/a_quick_restart_of_a_gateway_moves_its_history_back.py`.

# SITE-8: Two upgrades at once can take two hosts away, and stop turbines

**State:** open, not reached

**Showed:** Both are told that host 0 is drained. The faster undrains it and restarts host 1, just as the slower restarts host 0.
All three turbines latch a stop.

**Cause:** A drain has no owner: a second drain succeeds, and any undrain ends it. `tidal upgrade` takes no lock.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/two_upgrades_stop_turbines.py`, as an expected failure.

**Cost:** none

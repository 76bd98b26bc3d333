# MOVES-7: A drain takes another zone's spare, though its own zone's holds nothing

**State:** open, not reached

**Found by:** an independent test of drains, spares and growth.

**Showed:** After a drain, an undrain and the next drain within two seconds, a host's replicas went to a foreign zone. That zone's loss stopped two turbines. By P12 no unit gets two replicas in one zone.

**Cause:** The right spare stays bound to the last host until its candidates lapse, and the next waits only 400 ms (src/core/unit/spare_monitor.cpp).

**Fix:** None yet. To try: free a spare when the drain ends, and let an evacuation wait longer for the right zone.

**Test:** `tests/open_bugs/moves/the_next_drain_takes_another_zones_spare.py`.

**Cost:** none

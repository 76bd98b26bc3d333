# LISTED-10: A power cut loses the trail's entries of stops and locks

**State:** open, not reached

**Found by:** a review of the project's own record ([durable-before-ordered](../durable-before-ordered.md), [NEW-268](new-268.md), [NOISE-5](noise-5.md)). It has been reproduced, as far as its test goes.

**Showed:** An acknowledged stop or lock, or on failed disks a lower limit, has no entry or stays `begun`. An audit saw one in 620,642. `stop.found` has no author, and waits for every gateway. That breaks C5.

**Cause:** A stop is answered before its entry is synced (src/gateway/store/audit_trail.cpp).

**Fix:** None yet. To try: hold the answer, and not the stop, until the entry is on a disk.

**Test:** `tests/open_bugs/cluster/a_power_cut_loses_a_saved_stops_entry.py`.

**Cost:** none

# FRAMES-4: Late reports make a timed order start early at one turbine

**State:** open, not reached

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** One unit's reports took 250 ms to a gateway. An order for all got 200, and that turbine started 24 to 28 cycles before the named cycle. By O4 it is never early.

**Cause:** src/gateway/link/array_view.cpp dates a unit's cycle by the report's arrival. The unit so seems far behind, and `start_at` drops the start.

**Fix:** None yet. To try: allow for the delay, and drop a start only if the unit is surely behind.

**Test:** `tests/open_bugs/frames/late_reports_make_a_timed_order_start_early.py`.

**Cost:** none

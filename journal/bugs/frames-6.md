# FRAMES-6: A switch of law is answered `saved` from an old view, and is never made

**State:** open, not reached

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** Gateway 1 missed reports for under 0.4 s, while gateway 0 switched the law. A switch back at gateway 1 got 200, and is `saved` in the trail, but the turbines kept the other law. That breaks G10, B10 and C5.

**Cause:** `is_reached` in src/gateway/link/reconfigurer.cpp goes by reports from before the order, so nothing is sent. By the code, hand-backs and drains can do the same.

**Fix:** None yet. To try: count a goal as reached only on a report that was sent after the order arrived.

**Test:** `tests/open_bugs/frames/switch_back_is_saved_from_an_old_view_and_never_made.py`.

**Cost:** none

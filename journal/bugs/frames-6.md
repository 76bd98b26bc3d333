# FRAMES-6: A switch of law is answered `saved` from an old view, and is never made

**State:** fixed

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** Gateway 1 missed reports for under 0.4 s, while gateway 0 switched the law. A switch back at gateway 1 got 200, and is `saved` in the trail, but the turbines kept the other law. That breaks G10, B10 and C5.

**Cause:** `is_reached` in src/gateway/link/reconfigurer.cpp went by reports from before the order, so nothing was sent. Hand-backs and drains could do the same.

**Fix:** A switch, a move and a drain each [waits for a later report](../answers-from-later-reports.md) before the route looks at the units.

**Test:** `ALaggingGateway.SwitchesBackALawThatItHasNotSeenReplaced`.

**Cost:** The call takes up to 0.1 s longer, and up to 0.45 s just as a unit falls silent.

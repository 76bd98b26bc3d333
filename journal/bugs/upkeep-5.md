# UPKEEP-5: After a hand-back, a spare is shown as drained, and still takes over

**State:** open, tried

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** A spare stood in for one of five hosts, was drained, and handed its replicas back. `tidal hosts` called it "drained". The host died again, and its replicas moved to that spare. That breaks G3, and the manual's "Nothing gives a drained host a replica". It showed in 2 of 2 runs, and not when the drain followed the hand-back. The fix of [MOVES-4](moves-4.md) caused the wrong status: in the earlier build the hand-back ends the drain too, but the spare is then not called drained.

**Cause:** `follow_move` in src/core/unit/membership.cpp drops the drain in each unit whose replica leaves the spare, and the other units keep it. `count_drain` in src/gateway/monitoring/snapshot.cpp calls an unused host drained if any one unit has its drain.

**Fix:** Such a spare is now shown as partly drained.

What remains: the hand-back still ends the drain in the units that leave the spare, so they may use it again until the drain is repeated. To try: have the step keep a spare's drain when its replica leaves.

**Test:** None yet. The first case judged only the status, and now passes. `ADrainOfAnUnusedHost.ShowsAsPartialIfAUnitLacksIt` guards the status.

**Cost:** none

# UPKEEP-5: After a hand-back, a spare is shown as drained, and still takes over

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** A spare stood in for one of five hosts, was drained, and handed its replicas back. `tidal hosts` called it "drained". The host died again, and its replicas moved to that spare. That breaks G3, and the manual's "Nothing gives a drained host a replica". It showed in 2 of 2 runs, and not when the drain followed the hand-back. The fix of [MOVES-4](moves-4.md) caused the wrong status: in the earlier build the hand-back ends the drain too, but the spare is then not called drained.

**Cause:** `follow_move` in src/core/unit/membership.cpp drops the drain in each unit whose replica leaves the spare, and the other units keep it. `count_drain` in src/gateway/monitoring/snapshot.cpp calls an unused host drained if any one unit has its drain.

**Fix:** From format 13, the note that seats a replica says whether the drained host is a spare, and the step then keeps that drain. Before the raise, such a spare is shown as partly drained.

**Test:** `ASpare.StaysDrainedOnceItHasHandedItsReplicasBack` and `ADrainOfAnUnusedHost.ShowsAsPartialIfAUnitLacksIt`.

**Cost:** none

# LATCH-1: A lagging replica's count made a gateway forget a trip

**State:** fixed

**Found by:** an independent test of the witness's fixes.

**Showed:** A gateway saw a trip only through a replica that had missed an earlier restart. The plant then lost its disk. No `earlier_cause` showed, and `restart --unproven` started the turbine.

**Cause:** The fix of [UNIT-1](unit-1.md) caused it, and no release has it. The gateway noted that replica's count of restarts, so a restart from before the trip passed for its release.

**Fix:** Only a deciding replica's count is compared. And no count ends a latch before the turbine has checked its proof.

**Test:** `AWitnessOfASecondTrip.KeepsTheCauseThatALaggingReplicaShowed`, `AWitnessOfASecondTrip.MissesTheLatchThatALaggingReplicaShowed`.

**Cost:** If a gateway saw a trip only through such a replica, and is away from before the restart until the next `unproven` stop, the settled trip shows as that stop's `earlier_cause`, and the turbine must be restarted by name.

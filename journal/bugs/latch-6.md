# LATCH-6: A held turbine showed its lost trip only now and then

**State:** fixed

**Found by:** an independent test of the witness's fixes.

**Showed:** While one replica could not join, an objecting gateway showed no `behind` in 14 of 40 looks.

**Cause:** The fix of [UNIT-1](unit-1.md) caused it, and no release has it. Each report of a replica that was not deciding withdrew the conclusion that the latch was gone.

**Fix:** The conclusion stands while reports show the same run and the same latch.

**Test:** `AWitnessOfASecondTrip.ObjectsToItsLossWhicheverReplicaReportedLast`.

**Cost:** None.

# KNOWN-3, CORE-10: A latched stop that the plant could not save is lost in its crash, unless a running replica asks for it in time

**State:** open, tried

**Showed:** While the plant's disk was stalled or failing, a stop latched and no alarm named the
disk. After the plant's next crash the turbine ran, with no restart.

**Cause:** The plant's disk had the only copy of the latch, and the plant ignored the result of a
save.

**Fix:** The unit copies a latched stop into its saved state, and each command carries it until a
restart names it. A turbine that lacks it takes it back. A turbine whose saves fail or hang says so
in its samples, which raises an alarm.

**Remains:** The plant's disk fails to save the latch, the plant crashes before the unit has a copy,
and the turbine then runs with no restart. That happens if no running replica saw the latch
(`tests/bugs/core/repro/latched_stop_that_no_replica_saw_is_lost.py`). It also happens if one saw
it, but the other two hung, and wake while the plant is down or starting
(`tests/bugs/core/repro/latched_stop_is_lost_when_the_majority_returns_with_the_plant.py`). So the
second case needs no exact timing: with the plant down for 100 ms, every waking from its crash to
150 ms later lost the stop. An emptied disk does the same as a full one.

**Test:** `AUnit.GivesALatchedStopBackToATurbineThatHasLostIt`,
`AUnit.KeepsItsCopyOfALatchedStopThroughAPowerCut`,
`ActuatorTest.KeepsTheNameOfItsOwnStopWhenItIsGivenAnOlderOneBack`.

**Cost:** Each replica saves once for each latched stop. A restart that was never acknowledged can
be undone by a power cut, which leaves the turbine stopped. Fields in format 11.

**Attacked:** A stop that latched while two replicas were down was not yet copied, and was lost with
the plant's disk; the survivor now asks for it again
(`APlantsDisk.ThatIsDestroyedBeforeTheMajorityIsBackLosesAStopWhichTheSurvivorAsksForAgain`). Two
cases remain, as above.

# KNOWN-3, CORE-10: A latched stop vanishes with the plant's unsaved state

**State:** fixed

**Showed:** While the plant's disk was stalled or failing, a stop latched and no alarm named the
disk. After the plant's next crash the turbine ran, with no restart.

**Cause:** The plant's disk had the only copy of the latch, and the plant ignored the result of a
save.

**Fix:** The unit copies a latched stop into its saved state, and each command carries it until a
restart names it. A turbine that lacks it takes it back. A turbine whose saves fail or hang says so
in its samples, which raises an alarm.

**Test:** `AUnit.GivesALatchedStopBackToATurbineThatHasLostIt`,
`AUnit.KeepsItsCopyOfALatchedStopThroughAPowerCut`,
`ActuatorTest.KeepsTheNameOfItsOwnStopWhenItIsGivenAnOlderOneBack`.

**Cost:** Each replica saves once for each latched stop. A restart that was never acknowledged can
be undone by a power cut, which leaves the turbine stopped. Fields in format 11.

**Attacked:** A stop that latched while two replicas were down was not yet copied, and was lost with
the plant's disk; the survivor now asks for it again
(`APlantsDisk.ThatIsDestroyedBeforeTheMajorityIsBackLosesAStopWhichTheSurvivorAsksForAgain`). It is
still lost if the plant's disk loses it and no running replica has seen it, or if a majority first
returns in the restarted turbine's very first cycle.

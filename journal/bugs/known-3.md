# KNOWN-3, CORE-10: A latched stop that no replica could see is lost, if the plant loses it too

**State:** open, tried

**Found by:** the audit

**Showed:** While the plant's disk was stalled or failing, a stop latched and no alarm named the
disk. After the plant's next crash the turbine ran, with no restart.

**Cause:** The plant's disk had the only copy of the latch, and the plant ignored the result of a
save.

**Fix:** The unit copies a latched stop into its saved state, and each command carries it until a
restart names it. Before the unit has that copy, any replica that saw the stop saves it, and gives it back to a
turbine that lacks it, even against the other two. A replica that slept while the turbine fell silent
does not command it after its restart, and if a majority slept, the turbine latches a new stop
(`LatchMonitor`). A turbine whose saves fail or hang says so in its samples, which raises an alarm.

**Remains:** All three replicas are killed, or cut from the turbine. Its stop latches, and the plant
then crashes and loses that with its disk
(`tests/bugs/core/repro/latched_stop_that_no_replica_saw_is_lost.py`). Nobody has been shown that stop.
Every node then has exactly the state that a power cut, or a crash of the plant, leaves with the same
disk. After those the turbine must run again by itself, so no rule can serve both.
[NEW-55](new-55.md), [NEW-56](new-56.md) and [NEW-61](new-61.md) mended three gaps in the fix.

**Test:** `APlantsDisk.*`, `APlant.ThatRestartsWhileOneReplicaSleepsRunsAgain`,
`AUnit.GivesALatchedStopBackToATurbineThatHasLostIt`, `AUnit.KeepsItsCopyOfALatchedStopThroughAPowerCut`,
`ActuatorTest.KeepsTheNameOfItsOwnStopWhenItIsGivenAnOlderOneBack`.

**Cost:** Each replica saves twice for each latched stop. A restart that was never acknowledged can
be undone by a power cut, which leaves the turbine stopped. A plant that crashes while two replicas
sleep needs a restart, even if it had no stop. A replica that was away with an old stop, while a later one was
released, stops the turbine if it returns just as the plant restarts with a disk that lacks the release. Fields and one frame in format 11.

**Attacked:** A stop that latched while two replicas were down was not yet copied, and was lost with
the plant's disk. So it was if they woke while the plant was down, or if all three slept. Those are fixed.
A second attack killed two replicas, let the third see the stop for over a second, and then cut the power with the plant's disk
full. The turbine ran again, since the third had the stop only in memory. It now saves it
(`APlantsDisk.ThatIsFullAtAPowerCutLosesAStopWhichTheLastReplicaHasSaved`). In 900 plant restarts with any disk, and at most one replica
paused, killed, cut or with a clock step, no stop latched and every turbine ran again. In 500 in which the one replica that had seen the
stop then died or slept, every turbine ended stopped. But if the other two were cut off, they run it until that replica is back.

# CORE-5: A cold start cannot be forced while the replica with the newest disk is running but cannot save a move

**State:** open, tried

**Showed:** With one replica cut from the plant, or unable to save a move, or with a fast clock, the
unit never started. It showed no block, and could not be forced.

**Cause:** The proposer waited for every replica that it could hear, and only a silent one counted
as missing.

**Fix:** After 50 cycles in which a cold start was needed and never had three promises, each replica
reports `replica_missing`, and a force goes ahead with two. A replica that has the order gets a turn
even if the first in line lacks it. The fast clock also needed [SIM-3](sim-3.md).

**Remains:** The status offers that replica's setpoints, but it cannot promise, so no force matches
them. The turbine stays stopped until its host is switched off
(`tests/bugs/core/repro/force_fails_beside_a_newest_disk_that_cannot_save.py`).

**Test:** `AColdStart.CanBeForcedWithoutAReplicaThatIsHeardButHasNoSamples`.

**Cost:** None.

**Attacked:** If the replica that was cut from the plant had the newest disk, the status offered its
setpoints, and no force could match them. The status now offers those of the two that can promise
(`AColdStart.CanBeForcedThoughTheReplicaWithoutSamplesHasTheNewestDisk`).
A second attack cut the newest disk's replica from its peers, the plant or the gateways, both ways or
one way. The turbine ran again in all 21 runs.

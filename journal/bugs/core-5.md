# CORE-5: A cold start waits for ever for a replica that is heard but cannot promise

**State:** fixed

**Found by:** the audit.

**Showed:** With one replica cut from the plant, or unable to save a move, or with a fast clock, the
unit never started. It showed no block, and could not be forced.

**Cause:** The proposer waited for every replica that it could hear, and only a silent one counted
as missing.

**Fix:** After 50 cycles in which a cold start was needed and never had three promises, each replica
reports `replica_missing`, and a force goes ahead with two. A replica that has the order gets a turn
even if the first in line lacks it. The fast clock also needed [SIM-3](sim-3.md).

A replica that cannot save the assignment promises all the same, once the cold start is forced from
its own setpoints. So the newest disk is used, although it is broken.

**Test:** `AColdStart.CanBeForcedWithoutAReplicaThatIsHeardButHasNoSamples`,
`AColdStart.CanBeForcedFromTheNewestDiskThoughThatCannotSave`, and `FORCED` in `spec/move.pml`.

**Cost:** None.

**Attacked:** If the replica that was cut from the plant had the newest disk, the status offered its
setpoints, and no force could match them. The status now offers those of the two that can promise
(`AColdStart.CanBeForcedThoughTheReplicaWithoutSamplesHasTheNewestDisk`).
A second attack cut the newest disk's replica from its peers, the plant or the gateways, both ways or
one way. The turbine ran again in all 21 runs.
A third forced 250 cold starts after a move, with one disk that could not save and the others sound, old or empty. Half had a power cut
just after the force. Every turbine ran again, and every promise held.

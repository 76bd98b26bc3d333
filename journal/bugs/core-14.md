# CORE-14: After a forced cold start, a returning replica with a later assignment is never admitted

**State:** fixed

**Found by:** the audit.

**Showed:** Two hosts and the plant lost their disks, and the cold start was forced. The third host
came back, and was still joining 30 s later.

**Cause:** The members adopted the later date of its assignment. That then differed from the decided
one, which bars every admission.

**Fix:** The members of a deciding unit adopt no assignment that their state lacks. Their leader has
a still later date decided for their own, and every node then follows that. The turbine
meanwhile takes an assignment only from the replicas that command it.

**Test:** `AMove.ThatAForcedColdStartHasLostKeepsNoReturningReplicaOut`,
`AMove.ThatAForcedColdStartHasLostPutsNoSoundReplicaOut`.

**Cost:** Needs format 11. The admission waits for one more save.

**Attacked:** The same random runs as [CORE-13](core-13.md), and a real upgrade, rollback and raise
from the build of format 10. No unit was left without a replica.

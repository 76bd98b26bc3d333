# CORE-7, SITE-4: A hung or broken disk passes for healthy

**State:** fixed

**Found by:** the audit.

**Showed:** A replica that was 20 s into one save, or whose disk had broken while nothing was
written, counted as healthy. A drain or a move then took away a sound replica, and no order could be
saved.

**Cause:** A disk was failing only after a write had returned an error.

**Fix:** A save that has lasted 100 cycles counts as failing. Before a drain or a move, each replica
that stays writes its state again, and agrees only once that has been synced.

**Test:** `Queue.CountsASaveThatHangsForASecondAsFailing`,
`ADrain.IsRefusedWhileAnotherReplicasDiskHangs`,
`ADrain.IsRefusedIfAnotherReplicasDiskHasBrokenUnused`,
`AMove.DoesNotEvictASoundReplicaBesideADiskThatHasBrokenUnused`.

**Cost:** A drain, a move and a spare's takeover each wait for one more save. A disk that takes over
2 s for it keeps them from happening. A vote has one more byte in format 11; in format 10 only the
leader's own disk is tested for a drain.

**Attacked:** The manual says to repeat a drain just before the host is stopped. A repeat tested no
disk, and said "may be stopped" beside one that had broken since. In format 11 each unit now decides
a repeat too, at the cost of a save:
`AMixedUnit.RefusesARepeatedDrainBesideADiskThatHasBrokenUnused`.

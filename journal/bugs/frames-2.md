# FRAMES-2: After any past move, one disk that cannot sync blocks the cold start

**State:** fixed

**Found by:** an independent test of late frames and failing disks, on real processes.

**Showed:** A site had once drained a host to its spare. With another host's syncs failing, an orderly restart left every turbine held: "A replica is missing", though all three were up. By P12 one disk stops no turbine.

**Cause:** src/core/unit/base_search.cpp reports no disk until `has_saved_assignment`. After a start, that holds only for an assignment that never changed, or after a new sync.

**Fix:** From format 13 a store says whether an earlier write with its assignment was synced. A replica that reads such a store reports its disk at once.

**Test:** `AColdStart.AfterAMoveNeedsNoForceThoughOneDiskCannotSave` and `ADisk.NeedsNoNewSyncForAnAssignmentThatWasSyncedBeforeTheRestart`.

**Cost:** One more write at each replica after a move.

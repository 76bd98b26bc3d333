# UNIT-6: One slow disk, the leader's, makes a busy unit refuse orders

**State:** fixed

**Found by:** an independent test of replicas and the turbine's log.

**Showed:** With syncs of 1.5 s at the leader, 165 of 1,797 orders expired. With a slow follower none did. O12 promises about 1,000 changes a second, and by P3 any two disks save an order.

**Cause:** An applied request stays queued until this replica's own disk has it (src/core/unit/request_queue.cpp). The 256 places fill, and new requests are dropped.

**Fix:** In a full queue, a request that is decided gives way to a new one. Its gateway sends it again if it still needs this replica's answer.

**Test:** `Setpoints.AreAllSavedAtABusyUnitWhoseLeadersDiskIsSlow`.

**Cost:** none

# LOGBOOK-1: A switch of law that meets a short pause says that a replica lacks the law

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** One host was paused for 2.5 s while an engineer switched a turbine to `storm_control`, which every replica had. The answer and the audit trail said "one of its replicas lacks that law; finish the upgrade first". No upgrade was under way, and a repeat succeeded at once. That is a wrong answer after a pause, which breaks B10, and a false outcome in the trail (C5). It showed in three runs of three, and first in a run of random faults. After a pause of 1.3 s the switch is made.

**Cause:** `poll_unit` in src/gateway/link/reconfigurer.cpp sends its order for 1.8 s, and gives up after 3 s. If the replica is healthy again between the two, `failure_of` finds no obstacle and returns `not_ready`, which `switch_law` words as a missing law. It never looks at the laws that the replicas report. [RAISE-4](raise-4.md) met the same guess, and its fix left it.

**Fix:** A replica is said to lack a law or a format only if its report shows that. Likewise the new host of a move is blamed only if nothing else stood in the way while the orders were sent. Otherwise the answer is that the unit did not take the order in time.

**Test:** `AReconfiguration.BlamesNoBuildForALawThatEveryReplicaHas` and `AReconfiguration.BlamesNoNewHostForAMoveThatAPausedReplicaHeldUp`.

**Cost:** none

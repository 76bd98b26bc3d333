# RETEST-14: A spare "may be stopped" while a drained host's replicas move to it

**State:** fixed

**Found by:** an independent test of the fixes to drains.

**Showed:** `drain 3`, of the idle spare, came 0.15 s after `drain 0`. Both exited with 0, and the drained spare got host 0's replicas. With both stopped, the death of host 1 stopped every turbine, against G15. Once the move has ended, the spare's drain is refused.

**Cause:** No fix of this round caused it: 3bddfc9d has it too, and the fix of [MENDED-7](mended-7.md) missed it. `MaintenanceRoutes::begin_drain` looks for a drained spare as an evacuation begins, but for no evacuation as a spare's drain begins.

**Fix:** As [MOVES-4](moves-4.md). A unit keeps one drained host, so it refuses the spare's drain.

**Test:** `ADrainOfAnUnusedHost.IsRefusedWhileAnothersReplicasMayMoveThere`.

**Cost:** It acts only once the format is 13.

# SEED-6: A host's return costs cycles on busy cores, where its absence cost none

**State:** fixed

**Found by:** runs of the simulator on shared cores.

**Showed:** A host that came back on cores that were nearly full made healthy units miss cycles, which breaks the last clause of P7.

**Cause:** The simulator's lanes did not do what real ones do. Each went by itself, where the lanes of a core wake their replicas in one order and rest together. So a lane took the others' work for its own, and rested for too long. See [simulated-groups](../simulated-groups.md).

**Fix:** The simulated lanes now take the real lane's steps. The case then missed no cycle with any of seeds 1 to 4. This says nothing of real cores, where [SCALE-2](scale-2.md) and [SCALE-3](scale-3.md) have their own cases.

**Test:** `SharedCores.LoseNoCycleToAHostsReturnIfItsAbsenceCostNone`, which plays the case in groups of one and of 31.

**Cost:** none

# LISTED-51: No audit of 400 turbines has held P4

**State:** open, tried

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** Audit 220801 had 140 gaps of over two cycles with no stall to excuse them, 16 of them before any fault. The machine withheld 18% of its CPU. See also [SCALE-1](scale-1.md).

**Cause:** That of [SCALE-1](scale-1.md), which was traced in a later audit of the same size. The records of this one were not kept.

**Fix:** That of SCALE-1. A lane now also tells each replica when its frames left, and the replica records a wait of over a slot. What a machine that withholds 18% of its CPU still costs is [NOISE-3](noise-3.md). It stays open until an audit of 400, with seed 951101, has held.

**Test:** None yet. That audit needs 32 cores, and does not show it at will. The fix is guarded by `CorePlan.HostsThatShareAllOfAMachineDoNotAllFallBackToOneCore`, `ALane.TellsAReplicaWhenItSentTheFramesOfItsLastWake` and `LatenessMeter.ReportsAPunctualWakeWhoseFramesItsLaneSentLate`.

**Cost:** none

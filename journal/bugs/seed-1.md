# SEED-1: A unit stays blocked when a replica that a force passed over returns with an order

**State:** fixed

**Found by:** 4,000 new seeds of the simulator: `tidal campaign --seeds 7710270110500692`.

**Showed:** Turbine 0 stays stopped as `disks_disagree`, and the checker reports under P3 that its unit decided nothing more. No saved order is lost, and no answer is wrong.

**Cause:** It is that of [LISTED-27](listed-27.md). Revision 127 reached only the replica on host 0, which was then paused. The simulated engineer forced a start from revision 126, and the new generation saved revisions 127 to 129 on the other two disks. The turbine and one of those replicas restarted, so the next start was cold again. It found the paused replica's revision, which the newest generation had never taken in, and `would_lose_orders_of` blocked it. The scenario has no engineer after that.

**Fix:** A forced start marks the generation that it overrides, if its two disks agree and the turbine has seen nothing later. A disk of that generation then blocks no cold start. See [the reasons](../overridden-disks.md).

**Test:** `Regression.ADiskThatAForcePassedOverDoesNotBlockTheNextColdStart` plays its case, tests/sim/scenarios/replica-returns-after-a-forced-start.toml. `ColdStartTally.PassesOverWhatAForceGaveUpUnlessSomethingShowedALoss` holds the limits of the rule.

**Cost:** One byte in a unit's state, once it has made a cold start.

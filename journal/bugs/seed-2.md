# SEED-2: A unit stays blocked when a disk that a force passed over returns in a power cut

**State:** fixed

**Found by:** 4,000 new seeds of the simulator: `tidal campaign --seeds 7710270110500757`.

**Showed:** Turbine 0 stays stopped as `disks_disagree`. Every promise that the checker judges holds, so no saved order is lost, but the campaign demands that each turbine recovers.

**Cause:** It is that of [LISTED-27](listed-27.md). Revision 18 reached only the disk of host 2, which was then killed. The simulated engineer forced a start from revision 17, and the other two disks saved revisions 18 to 21 of the new generation. The unit had lost its members again before host 2 returned, so the next cold start found that disk's revision and blocked. The scenario has no engineer after that.

**Fix:** A forced start marks the generation that it overrides, if its two disks agree and the turbine has seen nothing later. A disk of that generation then blocks no cold start. See [the reasons](../overridden-disks.md).

**Test:** `Regression.ADiskThatAForcePassedOverDoesNotBlockTheNextColdStart` plays its case, tests/sim/scenarios/disk-returns-after-a-forced-start.toml. `ColdStartTally.PassesOverWhatAForceGaveUpUnlessSomethingShowedALoss` holds the limits of the rule.

**Cost:** One byte in a unit's state, once it has made a cold start.

# SEED-2: A unit stays blocked when a disk that a force passed over returns in a power cut

**State:** open, not reached

**Found by:** 4,000 new seeds of the simulator: `tidal campaign --seeds 7710270110500757`.

**Showed:** Turbine 0 stays stopped as `disks_disagree`. Every promise that the checker judges holds, so no saved order is lost, but the campaign demands that each turbine recovers.

**Cause:** It is that of [LISTED-27](listed-27.md). Revision 18 reached only the disk of host 2, which was then killed. The simulated engineer forced a start from revision 17, and the other two disks saved revisions 18 to 21 of the new generation. The unit had lost its members again before host 2 returned, so the next cold start found that disk's revision and blocked. The scenario has no engineer after that.

**Fix:** None, for the reason that LISTED-27 gives. The unit says why it waits.

**Test:** `tests/open_bugs/scenarios/disk-returns-after-a-forced-start.toml`, which is the seed's history in short.

**Cost:** none

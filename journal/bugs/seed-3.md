# SEED-3: A paused replica's old sample makes a gateway take a lifted stop for a lost one

**State:** fixed

**Found by:** 4,000 new seeds of the simulator: `tidal campaign --seeds 7710270110503091`.

**Showed:** After a restart of the plant, turbine 2 obeyed nothing for the remaining 649 cycles, which breaks P4. No saved order was lost. The gateway disputed the turbine's run throughout. That scenario's gateway has no ledger, and cannot end a dispute. A whole one would have latched the turbine as `unproven`, needlessly.

**Cause:** A replica resumed from a pause and reported its last sample, which was 2.3 s old and showed a stop that had since been lifted. `WatchedLatch::observe` took any sample more than 50 cycles behind the newest as a sign that the cycles had gone back. So it noted that stop again, in a run that it did not know to be saved.

**Fix:** Such a sample counts as late if the report's own cycle has not gone back, and its replica is in the unit's present generation.

**Test:** `AWatchedLatch.IsNotBroughtBackByTheOldSampleOfAReplicaThatWasPaused`, and the seed is among those that once failed.

**Cost:** none

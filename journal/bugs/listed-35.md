# LISTED-35: One bad map or crashing driver stops a whole plant

**State:** open, tried

**Found by:** a review of the project's own record ([docs/turbine-map.md](../../docs/turbine-map.md), [NEW-174](new-174.md), [docs/control-law.md](../../docs/control-law.md)). It has been reproduced.

**Showed:** Beside one bad map, the sound turbine stayed `no_samples`. By the record, a plant also sends nothing until its first save, and a built-in law that exits ends all three replicas. That breaks R5, P12 and P14.

**Cause:** src/turbine/run/real_plant.cpp gave up at the first bad map, and ran all drivers in one process.

**Fix:** A bad map now keeps only its own turbine stopped, and each library's driver has a process of its own. Two points of the record remain.

A plant that starts sends nothing until it has saved once, and logs why. That save erases the proofs of its last shutdown, and reserves its cycles. Without it, the next start could repeat cycles or lose a latch, so no fix is possible: the turbines stay stopped. It takes a dead disk and a restart, and a plant that only loses its disk runs on.

A built-in law that calls `exit` is P14's stated exception. It is part of the controller, so containing it takes a process of its own, which is what a library gets.

**Test:** `FilesDriver.ServesBesideMapsThatAreBrokenMissingOrForOneDevice` and `FilesDriver.ThatCrashesIsStartedAgainAndHarmsNoOther`. `tests/open_bugs/library/a_plant_that_cannot_save_runs_no_turbine_after_a_crash.py` shows the first of the rest.

**Cost:** A process for each turbine with a library, so drivers can share no memory. A mended map takes a restart of the service.

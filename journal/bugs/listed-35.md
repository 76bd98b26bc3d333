# LISTED-35: One bad map or crashing driver stops a whole plant

**State:** open, tried

**Found by:** a review of the project's own record ([docs/turbine-map.md](../../docs/turbine-map.md), [NEW-174](new-174.md), [docs/control-law.md](../../docs/control-law.md)). It has been reproduced.

**Showed:** Beside one bad map, the sound turbine stayed `no_samples`. By the record, a plant also sends nothing until its first save, and a built-in law that exits ends all three replicas. That breaks R5, P12 and P14.

**Cause:** src/turbine/run/real_plant.cpp gave up at the first bad map, and ran all drivers in one process.

**Fix:** A bad map now keeps only its own turbine stopped, and each library's driver has a process of its own. The record's two other points are unchanged. A plant's first save erases the proofs of its last shutdown, so no turbine may wake before it. A built-in law that calls `exit` is P14's stated exception.

**Test:** None yet. The two points that remain have not been reproduced. `FilesDriver.ServesBesideMapsThatAreBrokenMissingOrForOneDevice` and `FilesDriver.ThatCrashesIsStartedAgainAndHarmsNoOther` guard the rest.

**Cost:** A process for each turbine with a library, so drivers can share no memory. A mended map takes a restart of the service.

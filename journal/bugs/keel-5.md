# KEEL-5: With a full temporary folder, one library driver keeps all of a plant's turbines down after a crash

**State:** open, tried

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A plant had one turbine on Modbus, and one with the example driver. Its temporary folder filled up, and `tidal-turbine` was killed. Each new process exited with "cannot create ...: No space left on device". So the turbine on Modbus, which needs no such folder, stayed `no_samples`. By R7 it runs again within seconds. The manual does not say that a plant needs room there. It showed in four runs of four, and not while the folder had room.

**Cause:** By the code, the fix of [ROTOR-3](rotor-3.md) caused it; before it, the folder was used only if a driver's files had changed. `restore_pinned_libraries` in src/turbine/setup/pinned_maps.cpp builds a new tree of links at each start of the process, and any error ends the whole plant. A process that is killed also leaves its tree behind.

**Fix:** The supervisor makes the copies and their tree of links once, when it pins the files, and hands each process their paths. So a crash needs no room anywhere, and leaves nothing behind. The tree is locked, so that systemd's cleaner of old files spares it. What remains: a service that is started with no room for it says so, and loads each driver from its copy in memory. A driver that needs files beside it then keeps its own turbine stopped. To try: make the tree in the service's runtime folder, or load the files in place while they are still as pinned.

**Test:** `FilesDriver.FindsWhatLayBesideItThoughNoTemporaryFileCanBeMade` and `FilesDriver.IsLoadedAsItWasPinnedThoughNoTemporaryFileCanBeMade`. `FilesDriver.DISABLED_FindsWhatLayBesideItThoughItWasPinnedWithNoTemporaryFile` shows the rest.

**Cost:** none

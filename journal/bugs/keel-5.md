# KEEL-5: With a full temporary folder, one library driver keeps all of a plant's turbines down after a crash

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A plant had one turbine on Modbus, and one with the example driver. Its temporary folder filled up, and `tidal-turbine` was killed. Each new process exited with "cannot create ...: No space left on device". So the turbine on Modbus, which needs no such folder, stayed `no_samples`. By R7 it runs again within seconds. The manual does not say that a plant needs room there. It showed in four runs of four, and not while the folder had room.

**Cause:** By the code, the fix of [ROTOR-3](rotor-3.md) caused it; before it, the folder was used only if a driver's files had changed. `restore_pinned_libraries` in src/turbine/setup/pinned_maps.cpp builds a new tree of links at each start of the process, and any error ends the whole plant. A process that is killed also leaves its tree behind.

**Fix:** The supervisor makes the copies and their tree of links once, when it pins the files, and hands each process their paths. So a crash needs no room anywhere. A service builds the tree in its runtime folder, which is in memory. A plant that is started by hand uses the temporary folder, and says so if that has no room.

**Test:** `FilesDriver.FindsWhatLayBesideItThoughNoTemporaryFileCanBeMade`, `FilesDriver.IsLoadedAsItWasPinnedThoughNoTemporaryFileCanBeMade` and `FilesDriver.FindsWhatLayBesideItThoughItsServiceBeganWithNoRoomForTemporaryFiles`.

**Cost:** none

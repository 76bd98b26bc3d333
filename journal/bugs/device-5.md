# DEVICE-5: A crash put a waiting map in force

**State:** fixed

**Found by:** an independent test of real turbines against a mock PLC.

**Showed:** A map with another pitch scale was deployed, and `tidal-turbine` was killed. A locked turbine's blades went to 27°.

**Cause:** Each new process read the folder of maps.

**Fix:** The supervisor reads a process's maps and drivers once, and passes them in its launch arguments. A driver that has changed on the disk is loaded from that copy. Maps that could not be used are read again at a reload, so a growth can be mended.

**Test:** `FilesDriver.IsLoadedAsItWasPinnedWhateverIsDeployedLater`, and `a_crash_puts_no_waiting_map_in_force` in `tests/system/real_turbine_test.py`.

**Cost:** A few copies of the maps and drivers in memory. Libraries that a driver itself links are pinned only if they are in the folder of maps ([READINGS-2](readings-2.md)).

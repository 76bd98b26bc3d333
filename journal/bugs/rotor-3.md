# ROTOR-3: A driver that crashes comes back as whatever library is on the disk

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines.

**Showed:** A new driver that writes the pitch in radians was put in place for the next restart of the service. The driver's process was then killed. It came back as the new library, and a locked turbine's device was given a pitch of 1.57 for 90, and left feather. turbine-interface.md says "A crash or a reload keeps the maps and drivers in force", so that breaks G22, and here P8. It showed in both runs. A crash of the whole of `tidal-turbine` keeps the old driver, as in the build before 88a878a7, so that fix caused it.

**Cause:** `restore_pinned_libraries` in src/turbine/setup/pinned_maps.cpp uses the pinned copies only if the files have changed by the time that the plant's process starts. Otherwise `DriverProcess::start` in src/turbine/run/driver_process.cpp gives each new process the path on the disk.

**Fix:** A driver is always loaded from the pinned copy.

**Test:** `FilesDriver.IsLoadedAsItWasPinnedWhateverIsDeployedLater`.

**Cost:** A plant with a library needs a temporary folder.

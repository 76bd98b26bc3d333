# UPKEEP-2: Once this build is installed, a running service of the last release cannot start a library

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** A site of 3bddfc9d ran a library, and this build's programs were put over the old ones, as the manual's first step of `tidal upgrade` does. A host then died. The spare did not take over in 20 s, with `spare_after_s = 2`, and logged "/tidal-law-runtime.so: cannot open shared object file". `tidal hosts` called it an idle spare. That breaks G3 during an upgrade (G6). It showed in 2 of 2 runs, and not without the installation, nor with the last release installed over this build. The fix of [LISTED-20](listed-20.md) caused it: with the earlier build the spare takes over.

**Cause:** `open_programs` in src/site/supervisor/supervisor.cpp does not hold `tidal-law-host` open, so the old supervisor starts the new one. `open_for_linker` in src/law/host/confinement.cpp now finds only files that were passed as descriptors, and the old `HostedLibrary::spawn` passes neither the runtime, the linker nor its cache.

**Fix:** The host opens the dynamic linker's files itself, before it confines itself. So it is started exactly as in 3bddfc9d.

**Test:** `migration.AHeldSiteKeepsItsHoldAndItsLibrary` runs a library that an earlier release installed. The test that started this build's host from the last release went with format 14, whose [planned stop](../planned-stop.md) ends every service before the package is installed. The first release that rolls from 14 needs it again; it is tests/system/last_releases_library.sh at 2826b930.

**Cost:** none

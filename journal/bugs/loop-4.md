# LOOP-4: A library on a slow drive can take a small farm over its export limit in a storm

**State:** fixed

**Found by:** [random scenarios](../turbine-trials.md) with slow drives.

**Showed:** Under the example library, with a drive of 0.5 Hz, the 10 s mean of two turbines was up to 3.38% over the export limit, in 2 of 348 scenarios. X1 allows 0.5%.
A single turbine was up to 7.8% over a low cap, and ROSCO was 2.0% over with the quickest drive.

**Cause:** The limiter let a library hold the rotor at up to 110% of rated speed, and let it turn the blades towards fine pitch at the drive's full rate.
An ordinary gust then took the rotor to the speed at which the generator guards it, whatever the cap.

**Fix:** Under any limit on power, the limiter holds 101% of rated speed, and the library may only add pitch to that. [The trials](../export-headroom.md#under-a-library).

**Test:** `APowerLimit.HoldsInAStormUnderALibraryThatHunts`, `APowerLimit.HoldsInAStormWithAnyDriveWhateverPitchALibraryAsksFor` and `ALibrary.KeepsToTheExportLimitOnASlowDriveInAStorm`.

**Cost:** A limited turbine's collective pitch is mostly Tidal's, and not its library's.

# SHORE-3: Under individual pitch, blade 1's swing is added to every blade

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** With a swing of 3°, the blades' mean was off by up to 3.4°, and power was 362 kW against 387.

**Cause:** The collective pitch was the larger of record 45 and the blades' mean. ROSCO puts blade 1's pitch in record 45, which OpenFAST ignores under individual pitch.

**Fix:** The collective pitch is the mean of records 42 to 44. Record 45 counts only if those are all zero, as they are for a library that knows only collective pitch.

**Test:** `LibraryLaw.ShowsALibraryTheBladesAndPitchesEachNearTheCollective` and `LibraryLaw.PitchesEachBladeAlikeForALibraryThatKnowsOnlyCollectivePitch`.

**Cost:** none

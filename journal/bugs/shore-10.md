# SHORE-10: A library's records are ignored once Tidal has begun a stop

**State:** fixed

**Found by:** an independent test of DISCON libraries.

**Showed:** A library asked for the brake a moment into a storm cut-out. No stop latched, and 20 s later the turbine gave 496 kW. A shutdown that ramps the torque away and then opens the contactor was lost to any stop during the ramp.

**Cause:** `LibraryLaw::end_run` judged a library only by its pitch, and erased it after five seconds.

**Fix:** Records 35, 36 and 98 count in every call. A library is not erased while its torque still falls by 2% of rated in five seconds ([a library's stop](../a-librarys-stop.md#records-during-a-stop)).

**Test:** `ALibrarysShutdown.ByARecordLatchesAStopWhateverInterruptsTheRampBeforeIt`.

**Cost:** A library that sets one of those records for a rotor at half speed latches at every stop. A start straight after a stop may come 2 s later.

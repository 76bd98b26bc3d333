# LIBRARY-7: Each blade's demand jumps while a reading is briefly bad

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** In a glitch of 30 ms both blades' demands jumped 4° to the collective pitch, and back. docs/signals.md says that laws hold their command meanwhile.

**Cause:** The blades' offsets are a local in src/core/law/library_law.cpp, which is zero when the library is skipped.

**Fix:** From format 13 the last offsets are kept in the law's memory, and held while the library is skipped.

**Test:** `LibraryLaw.ShowsALibraryTheBladesAndPitchesEachNearTheCollective`.

**Cost:** none

# LIBRARY-7: Each blade's demand jumps while a reading is briefly bad

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** In a glitch of 30 ms both blades' demands jumped 4° to the collective pitch, and back. docs/signals.md says that laws hold their command meanwhile.

**Cause:** The blades' offsets are a local in src/core/law/library_law.cpp, which is zero when the library is skipped.

**Fix:** None yet. To try: keep the last offsets in the state. That needs a new format.

**Test:** `tests/open_bugs/library/blades_jump_while_a_reading_is_bad.py`.

**Cost:** none

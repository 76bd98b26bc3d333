# LIBRARY-4: `law test` passes a library whose state outgrows its room, which then stops every turbine

**State:** open, not reached

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** A library with a ten-minute mean in a static ring passed, and was rolled out. After 163 s every turbine latched `out_of_memory`. docs/discon.md says that the test demands at most 64 KiB of changed state.

**Cause:** Each case lasts 120 s from blank. `check_for_leak` in src/law/trial.cpp watches only the heap.

**Fix:** None yet. To try: while the state still grows, run on until it settles or fails.

**Test:** `tests/open_bugs/library/tested_library_outgrows_its_state.py`.

**Cost:** none

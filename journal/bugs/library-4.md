# LIBRARY-4: `law test` passes a library whose state outgrows its room, which then stops every turbine

**State:** fixed

**Found by:** an independent test of control laws and DISCON libraries.

**Showed:** A library with a ten-minute mean in a static ring passed, and was rolled out. After 163 s every turbine latched `out_of_memory`. docs/discon.md says that the test demands at most 64 KiB of changed state.

**Cause:** Each case lasts 120 s from blank. `check_for_leak` in src/law/trial.cpp watches only the heap.

**Fix:** The test ends with a long run, in periods of 12 minutes. It passes once nine hours at the last period's growth would fit, and refuses a state that overflows or still grows faster after 90 minutes, when the tide ebbs. All nine hours would take over half a minute for each rollout.

**Test:** `LibraryTrial.RunsOnUntilAGrowingStateSettlesOrOutgrowsItsRoom`.

**Cost:** ROSCO's test took 6.4 s and not 3.9, in one pair of runs on a busy machine.

# TALLY-6: The tests' build with recorded syncs aborts its plant when that saves a stop's recording

**State:** fixed

**Found by:** an independent check of clients' requests against the promises, which used that build to step clocks.

**Showed:** The plant of `build/recorded_syncs` aborted whenever it synced a stop's recording. The released programs do not. No test failed for it.

**Cause:** tests/system/harness/syncs/record_syncs.cpp copies a file through the descriptor that is being synced. src/os/shell/recording_store.cpp, which a fix added, opens its file only for writing.

**Fix:** The stand-in opens such a file again to read it.

**Test:** None of its own, since the fault was in the tests. `system.APowerCutLosesNothingThatWasAcknowledged` runs that build.

**Cost:** none

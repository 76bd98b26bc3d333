# TOOLS-10: A stage silently undoes a config edit that was reloaded while it ran

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** While `retire --turbine` waited for the rotor, `spare_after_s` was raised and reloaded. The retirement put the old value back everywhere, and exited with 0. That breaks G5.

**Cause:** `begin` and `finish` in src/client/stage_rollout.cpp write the text that was read at the start. `tidal init` does not take `stage.lock`.

**Fix:** Before it writes or hands out the config, a stage compares the file with the text that it last read or wrote. If they differ it stops, and a repeat goes on with the edit. A lock in `tidal init` would not do, since the edit is in the file before that runs.

**Test:** The trial `a_retirement_keeps_an_edit_and_goes_on_once_the_unit_has_ended`.

**Cost:** none

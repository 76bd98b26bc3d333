# TOOLS-10: A stage silently undoes a config edit that was reloaded while it ran

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** While `retire --turbine` waited for the rotor, `spare_after_s` was raised and reloaded. The retirement put the old value back everywhere, and exited with 0. That breaks G5.

**Cause:** `begin` and `finish` in src/client/stage_rollout.cpp write the text that was read at the start. `tidal init` does not take `stage.lock`.

**Fix:** None yet. To try: have `tidal init` take that lock, and read the config again before each write.

**Test:** `tests/open_bugs/moves/a_stage_undoes_a_config_edit.py`.

**Cost:** none

# DEVICE-8: A frozen pitch sensor is never found while the turbine runs

**State:** open, not reached

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** Frozen at 11°, the reading stays `good`, and the turbine makes 101 kW in place of 252. Frozen at 90°, it is still `starting` after 50 s. docs/promises.md says that a bad sensor stops its turbine.

**Cause:** The rule needs a demand 5° from the reading (src/core/sensors/signal_set.cpp), and laws keep theirs within 1.1°.

**Fix:** None yet. To try: find a demand that stays at its lead while the reading stands still.

**Test:** `tests/open_bugs/device/frozen_pitch_is_never_found_while_the_turbine_runs.py`.

**Cost:** none

# DEVICE-13, MOVES-8: `tidal grow` fails for every real turbine, and blames sound replicas

**State:** open, not reached

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** It exits with 1 and "is not commanded by three replicas. Run this again", each time. The new turbine is rightly `unproven`, gets no first order, and nothing names `tidal restart`. G5 promises growth in service.

**Cause:** src/client/stage_rollout.cpp waits for the condition `commanded`.

**Fix:** None yet. To try: accept a whole unit with a latched stop, and print the next step.

**Test:** `tests/open_bugs/device/grow_fails_for_every_real_turbine.py`.

**Cost:** none

# DEVICE-14: A turbine whose PLC died at speed cannot be retired

**State:** open, not reached

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** The rotor is at rest, but `tidal retire` exits with 1 and "is not at rest", each time. By G5 even a silent turbine can be retired.

**Cause:** src/client/stage_rollout.cpp takes the stale speed for a reading. A broken wire's zero would pass for rest.

**Fix:** None yet. To try: treat a speed that is not good as silence, and say that nothing shows rest.

**Test:** `tests/open_bugs/device/a_turbine_whose_plc_died_cannot_be_retired.py`.

**Cost:** none

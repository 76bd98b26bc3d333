# DEVICE-14: A turbine whose PLC died at speed cannot be retired

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** The rotor is at rest, but `tidal retire` exits with 1 and "is not at rest", each time. By G5 even a silent turbine can be retired.

**Cause:** src/client/stage_rollout.cpp takes the stale speed for a reading. A broken wire's zero would pass for rest.

**Fix:** A speed that is not good proves nothing. Once the lock is saved and the turbine has latched, `tidal retire` goes on, and says that nothing shows rest.

**Test:** `a_turbine_whose_device_died_at_speed_is_retired` in `tests/system/real_turbine_test.py`.

**Cost:** none

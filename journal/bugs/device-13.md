# DEVICE-13, MOVES-8: `tidal grow` fails for every real turbine, and blames sound replicas

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** It exits with 1 and "is not commanded by three replicas. Run this again", each time. The new turbine is rightly `unproven`, gets no first order, and nothing names `tidal restart`. G5 promises growth in service.

**Cause:** src/client/stage_rollout.cpp waits for the condition `commanded`.

**Fix:** A whole unit whose turbine has a latched stop counts as served. The turbine gets its first order, and the command names its stop and `tidal restart`.

**Test:** The trial `a_growth_waits_for_an_undrain_but_not_for_a_restart`.

**Cost:** none

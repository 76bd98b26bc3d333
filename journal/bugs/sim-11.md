# SIM-11: `tidal check` passes a run that has lost most of its records

**State:** fixed

**Found by:** the audit.

**Showed:** A record file was cut to an eighth during a latched stop. All eight promises "held" over the full window.

**Cause:** The end of the records was never compared with the end of the run.

**Fix:** In a simulation or drill, a turbine whose records end over 0.5 s early, with no fault of its plant to explain that, is missing evidence.

**Test:** `FalsePasses.RecordsThatEndInALatchedStopLongBeforeTheRun`.

**Cost:** none

**Attacked:** Each record file of two drills, a simulation and a site was deleted, cut short, or had chunks taken out. A drill
whose plant was paused for 20 ms near its end still passed with three quarters of its records gone (NEW-133).

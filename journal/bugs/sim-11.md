# SIM-11: `tidal check` passes a run that has lost most of its records

**State:** fixed

**Showed:** A record file was cut to an eighth during a latched stop. All eight promises "held" over the full window.

**Cause:** The end of the records was never compared with the end of the run.

**Fix:** In a simulation or drill, a turbine whose records end over 0.5 s early, with no fault of its plant to explain that, is missing evidence.

**Test:** `FalsePasses.RecordsThatEndInALatchedStopLongBeforeTheRun`.

**Cost:** none

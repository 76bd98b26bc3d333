# KNOWN-19: A replica cannot rejoin while its turbine is silent, so one later failure puts the turbine out

**State:** open, not reached

**Showed:** The plant pauses for 4 s. One replica restarts, and 3.5 s later another dies. The turbine latches a stop, and a
restart does not help.

**Cause:** An admission is decided in a cycle, and a unit decides nothing without a sample. By the documents' count two replicas
have then failed, so this is close to a limit of the design.

**Fix:** None yet.

**Test:** `tests/bugs/known/repro/one_failure_stops_turbine_after_silence.py`, as an expected failure.

**Cost:** none

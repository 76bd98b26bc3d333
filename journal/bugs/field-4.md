# FIELD-4: An orderly stop during a short disk stall throws away the plant's proofs

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** With one sync of 6 s, the service ended after 3.1 s with status 0. All its turbines came back `unproven`. By P15 a turbine has proof after an orderly stop.

**Cause:** src/site/supervisor/process_table.cpp allows 3 s, and saves the retained proofs only if the child is gone just after SIGKILL. SIGPWR takes the same path.

**Fix:** A plant or gateway gets 30 s to end. One that is killed then is logged, and a plant's retained proofs are saved once it has gone.

**Test:** `tests/system/disks_test.py`. The first case no longer shows it.

**Cost:** A service whose disk has hung takes 30 to 60 s to stop, and not 3.

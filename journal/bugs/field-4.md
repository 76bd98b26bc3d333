# FIELD-4: An orderly stop during a short disk stall throws away the plant's proofs

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** With one sync of 6 s, the service ended after 3.1 s with status 0. All its turbines came back `unproven`. By P15 a turbine has proof after an orderly stop.

**Cause:** src/site/supervisor/process_table.cpp allows 3 s, and saves the retained proofs only if the child is gone just after SIGKILL. SIGPWR takes the same path.

**Fix:** None yet. To try: wait longer for a plant, and call `keep_proofs` once a killed one has ended.

**Test:** `tests/open_bugs/field/orderly_stop_during_a_disk_stall.py`.

**Cost:** none

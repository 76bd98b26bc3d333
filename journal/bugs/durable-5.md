# DURABLE-5: A dead witness shows `"disk": "ok"` and no alarm, and then holds the whole farm

**State:** open, not reached

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** With one bad sector in the unused tail of its witness file, a gateway showed `current`, `in_touch` and `ok`. At the next restart every turbine was held. By C7 a failing disk is reported.

**Cause:** src/gateway/locks/witness_file.cpp refuses the file if any byte is unreadable, and only logs that. `disk` covers only the ledgers.

**Fix:** None yet. To try: put the witness's failure to load or save into `disk`, and into an alarm.

**Test:** `tests/open_bugs/stored/dead_witness_is_not_reported_and_holds_the_farm.py`.

**Cost:** none

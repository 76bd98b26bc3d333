# FIELD-3: Two services on one machine race to convert its data, and one stays down

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** At the first boot into format 12, services exited with 2, which systemd does not retry. The message falsely advises moving the folder away. By G14 a start converts earlier data.

**Cause:** Each service converts all folders, from a list that src/migration/folders/migrate.cpp makes without a lock.

**Fix:** None yet. To try: wait on one lock for the machine, and skip what is converted.

**Test:** `tests/open_bugs/field/two_services_convert_one_machine.py`.

**Cost:** none

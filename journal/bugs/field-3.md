# FIELD-3: Two services on one machine race to convert its data, and one stays down

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** At the first boot into format 12, services exited with 2, which systemd does not retry. The message falsely advises moving the folder away. By G14 a start converts earlier data.

**Cause:** Each service converts all folders, from a list that src/migration/folders/migrate.cpp makes without a lock.

**Fix:** A conversion waits for a lock on the machine's data folder, and then looks again at what is left to convert.

**Test:** `OldData.IsConvertedOnceThoughAMachinesServicesStartTogether`.

**Cost:** none

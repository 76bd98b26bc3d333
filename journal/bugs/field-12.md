# FIELD-12: Disks that are mounted after their services have started are overwritten

**State:** open, not reached

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** The data disks of all hosts and the plant were mounted 0.5 s late. In one run of four, their saved limits were replaced by a new generation's. That breaks P3. The gateways hold those turbines.

**Cause:** The services start on the empty folders beneath, and `DiskFile` saves into whatever file is at its path later.

**Fix:** None yet. To restart a replica when another file appears is not enough, by reasoning: it rejoins the two that still run the new generation, and saves theirs. To try: refuse to start on an empty data folder if the config's folder records that it has had one.

**Test:** `tests/open_bugs/field/data_disk_is_mounted_late.py`.

**Cost:** none

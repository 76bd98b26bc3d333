# STORED-9: A backup that lacks turbines is not named `.partial`, unless its name was taken

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** With two of four turbines left out, it exited with 1 but wrote a file under the name of a whole backup. By G8 that name ends in `.partial`.

**Cause:** src/apps/cli/backup.cpp adds the suffix only if the file exists.

**Fix:** None yet. To try: always add it.

**Test:** `tests/open_bugs/stored/partial_backup_has_the_name_of_a_whole_one.py`.

**Cost:** none

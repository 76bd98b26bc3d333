# STORED-9: A backup that lacks turbines is not named `.partial`, unless its name was taken

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** With two of four turbines left out, it exited with 1 but wrote a file under the name of a whole backup. By G8 that name ends in `.partial`.

**Cause:** src/apps/cli/backup.cpp adds the suffix only if the file exists.

**Fix:** It always gets the suffix.

**Test:** The trial `a_backup_and_a_restore_own_up_to_what_an_absent_gateway_prevents`.

**Cost:** none

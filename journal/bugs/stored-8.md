# STORED-8, MOVES-9: `tidal upgrade` says that every host runs the new build while the spare runs the old one

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The package had missed an idle spare. The command printed "upgraded" for it, and exited with 0. The next drain put replicas on the old build. That breaks G6 and T4.

**Cause:** src/client/upgrade.cpp takes a host without replicas as current.

**Fix:** None yet. To try: an idle spare cannot name its build, so say that it is unchecked.

**Test:** `tests/open_bugs/stored/upgrade_says_that_an_old_spare_runs_the_new_build.py`.

**Cost:** none

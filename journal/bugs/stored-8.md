# STORED-8, MOVES-9: `tidal upgrade` says that every host runs the new build while the spare runs the old one

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The package had missed an idle spare. The command printed "upgraded" for it, and exited with 0. The next drain put replicas on the old build. That breaks G6 and T4.

**Cause:** src/client/upgrade.cpp takes a host without replicas as current.

**Fix:** An idle spare's heartbeat names its build. Once the gateways are upgraded, the command waits until each idle spare that it has not skipped shows its own build, and otherwise names that spare and exits with 1.

**Test:** The trial `an_upgrade_knows_its_own_drain_and_a_spare_that_lacks_the_build`.

**Cost:** none

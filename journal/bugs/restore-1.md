# RESTORE-1: A restore undoes a stop or a limit that is saved while it runs

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** A stop and a limit of 50 kW were saved while `restore --setpoints` ran. It undid both, even at a turbine that had needed no change.

**Cause:** src/apps/cli/value_restore.cpp chose its orders from one reading at its start, and sent them without a condition.

**Fix:** Each order of setpoints or parameters names the revision that the restore read, or that of its own last order of parameters. After a conflict each limit is sent alone, so only what was set meanwhile stays, and the restore names that turbine. A switch of law names the cycle of the reading (`seen_cycle`), and a unit whose configuration was decided after it is not switched.

A turbine that keeps a law or parameter is left out, and not started. So is one with a conflict that was held, or has made a cold start, or whose start the backup's stop has undone, since a stop takes no condition.

**Test:** The trials `a_restore_undoes_no_order_that_is_given_while_it_runs` and `a_restore_undoes_no_law_or_parameter_that_is_set_while_it_runs`.

**Cost:** A restore first waits 80 cycles, until no report from before it can be shown. If a replica moves meanwhile, the restore must be repeated to switch that unit's law. A gateway of 3bddfc9d ignores `seen_cycle`.

# RESTORE-1: A restore undoes a stop or a limit that is saved while it runs

**State:** open, tried

**Found by:** an independent test of clients' records under faults.

**Showed:** A stop and a limit of 50 kW were saved while `restore --setpoints` ran. It undid both, even at a turbine that had needed no change.

**Cause:** src/apps/cli/value_restore.cpp chose its orders from one reading at its start, and sent them without a condition.

**Fix:** Each order of setpoints names the revision that the restore read. After a conflict each value is sent alone, so only what was set meanwhile stays, and the restore names that turbine. A conflict at a unit that was held, or has made a cold start, leaves the turbine out. So does a start that the backup's stop has undone, since a stop takes no condition.

What remains, by reading: parameters and laws are still sent without a condition, so one that is set while the restore runs is undone if that turbine's had differed from the backup's.

**Test:** None yet. The remainder needs a parameter that is set in the middle of a restore. The trial `a_restore_undoes_no_order_that_is_given_while_it_runs` guards the rest.

**Cost:** A restore first waits 80 cycles, until no report from before it can be shown.

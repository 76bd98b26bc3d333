# STORED-4: After a total loss, a restore acknowledges an alarm that nobody has seen

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** After `restore --ledgers` on a rebuilt site, a new `host_lost` became `cleared`, with an acknowledgement from before it was raised. By A3 an acknowledgement covers one occurrence, and by G9 a restore undoes nothing.

**Cause:** Cycles restart at 0, and src/gateway/monitoring/alarm_table.cpp reads occurrences from events in the order of their cycles.

**Fix:** None yet. To try: name the history in each event, and never join events of two.

**Test:** `tests/open_bugs/stored/restore_acknowledges_a_later_alarm.py`.

**Cost:** none

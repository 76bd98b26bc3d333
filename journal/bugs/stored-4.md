# STORED-4: After a total loss, a restore acknowledges an alarm that nobody has seen

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** After `restore --ledgers` on a rebuilt site, a new `host_lost` became `cleared`, with an acknowledgement from before it was raised. By A3 an acknowledgement covers one occurrence, and by G9 a restore undoes nothing.

**Cause:** Cycles restart at 0, and src/gateway/monitoring/alarm_table.cpp reads occurrences from events in the order of their cycles.

**Fix:** Events now name their raises, as in [STORED-5](stored-5.md), which replaced this first fix. If the backup's events would reach the array's cycle, or that of any alarm raised since, the restore puts them in an earlier era. Its number stands in the high bits of each point's `stop`, so no encoding changes, and the previous release keeps the two apart as well. An earlier era's alarms are ended, listed as older and forgotten first. To shift their cycles instead would change their ids, and there may be no room below the new ones.

**Test:** `ARestoreOfAlarms.AcknowledgesNoLaterAlarmWhoseCyclesOverlap` and the rest of that suite.

**Cost:** The fix caused [MENDED-1](mended-1.md) and [MENDED-2](mended-2.md). If only the gateways lost their disks, but the clock does not show that the cycles have gone on, a stop that they learn of again is listed twice, and must be acknowledged again. A gateway that was away with the original entries keeps those, so a later acknowledgement of such an old alarm may show at only one.

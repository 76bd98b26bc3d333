# LISTED-14: `restore --ledgers` exits with 0 with one copy, if a gateway is down

**State:** open, tried

**Found by:** a review of the project's own record ([NEW-284](new-284.md), [NEW-28](new-28.md)). It has been reproduced.

**Showed:** One lost disk then took the restored accounts. By the record, restoring two backups can also keep the older export limit. That breaks G9 and T4.

**Cause:** src/apps/cli/backup.cpp only warns.

**Fix:** It exits with 1 unless every gateway's disk was seen to have the entries. If the gateways have an export limit that the backup lacks and that is dated before the backup, it keeps that limit, starts no turbine, asks for the right limit and exits with 1. What remains, by the code: an older backup's limit that a clock dated ahead still passes for a later one. To try: use the record of what restores have brought, as [DURABLE-6](durable-6.md) does.

**Test:** None yet. The remainder needs two backups and a wrong clock. The rest has the trials `a_backup_and_a_restore_own_up_to_what_an_absent_gateway_prevents` and `a_restore_does_not_take_an_older_backups_export_limit_for_a_later_one`.

**Cost:** A gateway whose clock is behind the backup's date makes a later limit look older, and the restore then exits with 1 until that clock is set.

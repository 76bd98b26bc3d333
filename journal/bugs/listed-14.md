# LISTED-14: `restore --ledgers` exits with 0 with one copy, if a gateway is down

**State:** fixed

**Found by:** a review of the project's own record ([NEW-284](new-284.md), [NEW-28](new-28.md)). It has been reproduced.

**Showed:** One lost disk then took the restored accounts. By the record, restoring two backups can also keep the older export limit. That breaks G9 and T4.

**Cause:** src/apps/cli/backup.cpp only warns.

**Fix:** It exits with 1 unless every gateway's disk was seen to have the entries. The gateways may have an export limit that the backup lacks. If that is dated before the backup, or was restored from a backup that has no log in common with this one, the restore keeps it, starts no turbine, asks for the right limit and exits with 1. The second test reads no clock.

**Test:** `ABackup.DoubtsTheExportLimitOfAnUnrelatedBackupWhateverItsDate`, and the trials `a_backup_and_a_restore_own_up_to_what_an_absent_gateway_prevents` and `a_restore_does_not_take_an_older_backups_export_limit_for_a_later_one`.

**Cost:** A limit that is really the later one must then be set once more. With a gateway's clock behind the backup's date, the restore exits with 1 until that clock is set.

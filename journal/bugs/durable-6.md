# DURABLE-6: If rebuilt gateways' clocks were behind, a restore brings back an old password

**State:** fixed

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** Both gateways lost their disks and booted a day behind. An account was saved anew. After `restore --ledgers` the old password logged in, and the new one got 401. By G9 a restore undoes nothing that the gateways know.

**Cause:** src/client/backup_history.cpp takes an entry with an earlier date for an earlier backup's.

**Fix:** A restore first records which entries it brings, in a ledger entry of the kind `restore`. Dates decide only against those. Anything else that the gateways have, and the backup lacks, is kept whatever its date.

**Test:** `ABackup.OutranksNoEntryThatTheGatewaysSavedUnderAClockThatWasBehind`. The test of [NEW-158](new-158.md) demanded this very loss, so its entries now come from a restore. The first case demands that the restore exits with 0, but it now names the doubtful password and exits with 1. A copy that takes any status, and is weaker for that, shows the bug at 3bddfc9d, and passes now.

**Cost:** One entry for each restore, which an older build keeps and ignores. What an older build restored has no record, so a later backup that lacks it does not replace it: see [MENDED-13](mended-13.md).

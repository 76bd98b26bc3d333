# MENDED-13: A backup that 3bddfc9d restored outranks a later backup, so the old password holds

**State:** open, tried

**Found by:** an independent test of the fixes to tools and access.

**Showed:** Two backups were from either side of a loss of the gateways' disks. After another loss 3bddfc9d restored the earlier, and this build the later. Only the earlier password logged in, against G8.

**Cause:** The fix of [DURABLE-6](durable-6.md). Dates decide only against entries with a record of their restore, and 3bddfc9d writes none. In the accounts ledger they look like entries that were saved under a slow clock.

**Fix:** The restore names each password or webhook that stays though it is dated before the backup's, asks for the right one, and exits with 1. So it no longer claims an end state that it cannot know.

What remains: the earlier password works until somebody sets another. No fix seems possible. 3bddfc9d's restore leaves nothing in the trail or in a ledger, and its entries are byte for byte those that gateways with a slow clock would have saved, which G9 forbids a restore to undo.

**Test:** `ABackup.DoubtsAnEarlierPasswordThatARestoreWithoutARecordMayHaveBrought`. `tests/open_bugs/stored/a_backup_that_the_last_release_restored_outranks_a_later_one.py` shows what remains.

**Cost:** A password that was saved under a slow clock must be set once more before a restore exits with 0.

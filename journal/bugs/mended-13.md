# MENDED-13: A backup that 3bddfc9d restored outranks a later backup, so the old password holds

**State:** open, not reached

**Found by:** an independent test of the fixes to tools and access.

**Showed:** Two backups were from either side of a loss of the gateways' disks. After another loss 3bddfc9d restored the earlier, and this build the later. Only the earlier password logged in, against G8.

**Cause:** The fix of [DURABLE-6](durable-6.md). Dates decide only against entries with a record of their restore, and 3bddfc9d writes none. In the accounts ledger they look like entries that were saved under a slow clock.

**Fix:** None yet. To undo that fix would be worse: one loss and a slow clock would again undo a password that was saved at the live gateways. To try: let dates decide if the trail shows a restore that has no record.

**Test:** `tests/open_bugs/stored/a_backup_that_the_last_release_restored_outranks_a_later_one.py`.

**Cost:** none

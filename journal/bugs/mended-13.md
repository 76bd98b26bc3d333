# MENDED-13: A backup that 3bddfc9d restored outranks a later backup, so the old password holds

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** Two backups were from either side of a loss of the gateways' disks. After another loss 3bddfc9d restored the earlier, and this build the later. Only the earlier password logged in, against G8.

**Cause:** The fix of [DURABLE-6](durable-6.md). Dates decide only against entries with a record of their restore, and 3bddfc9d writes none. In the accounts ledger they look like entries that were saved under a slow clock.

**Fix:** The restore cannot know which password is the later: 3bddfc9d's entries are byte for byte those that gateways with a slow clock would have saved. So it [voids the password](../passwords-and-tokens.md), with its sessions and tokens, and exits with 1 until another is set. A webhook in such doubt is still only named.

**Test:** `APassword.ThatARestoreWithoutARecordMayHaveBroughtIsVoidUntilItIsReset` and `APassword.ThatWasSavedUnderSlowClocksOutlastsARestore`.

**Cost:** A password that an earlier release saved under a slow clock may have to be set once more.

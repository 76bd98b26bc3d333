# ORDERS-15: A flipped bit in a ledger's write-ahead log silently undoes a revocation

**State:** fixed

**Found by:** the audit.

**Showed:** A site's only gateway honoured a revoked token, and said `current` and `ok`.

**Cause:** SQLite takes a damaged frame for the end of its log, and forgets the commits after it.

**Fix:** After each sync, the number of entries ever written goes into `FILE.count`. A file that
opens with fewer is damaged, and is set aside. This covers all three ledgers without another sync,
which a checkpoint after each commit would have needed.

**Test:** `OneGateway.NoticesThatItsWriteAheadLogHasLostARevocation`.

**Cost:** One more small file for each ledger, which an older build ignores. It is not synced, so a
power cut may leave it some seconds low, and damage to just those last entries would then pass. As
with any damage, a site's only gateway needs a backup afterwards.
If an older build replaces a file during a rollback, remove its count before upgrading again.

**Attacked:** After a crash of the only gateway, its log was removed, cut short or flipped in five
places, or its file was emptied. Each was noticed. A damaged count cost nothing. No power was cut.

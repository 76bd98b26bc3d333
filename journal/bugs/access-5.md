# ACCESS-5, ORDERS-11: Repeating a lock spoils every later backup

**State:** fixed

**Found by:** the audit.

**Showed:** After 600 locks of 12 turbines and one unlock, `tidal restore --ledgers` failed halfway
with "a body may have 262144 bytes", and a removed engineer could log in.

**Cause:** Each repeat opened another entry, the unlock named them all in one row, and a restore
sent a segment as one body.

**Fix:** A repeat ends the entries that it replaces. Rows about locks name at most 500 turbines or
entries, and an audit entry's text is cut at 16 KiB. A restore sends a long segment in pieces, so it
takes the rows that disks hold already. A row of over 16 MiB that an older build wrote still cannot
pass between gateways; none has been seen.

**Test:** `MaintenanceLocks.LeaveNoLongRowInTheLedgerHoweverOftenTheyAreRepeated` and
`Accounts.ABackupIsRestoredWithItsLawItsLongEntriesAndLowerRatings`.

**Cost:** `POST /ledgers/{ledger}` takes `total` and `offset`.

**Attacked:** With real processes, a lock was repeated 800 times with unknown outcome while its unit was down, and then removed.
The backup's longest line had 57 kB, and its restore after a total loss gave exactly the one remaining lock.

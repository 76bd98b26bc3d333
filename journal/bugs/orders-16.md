# ORDERS-16: The `audit.overflow` entry is itself lost, exactly when entries are

**State:** fixed

**Found by:** the audit.

**Showed:** After 64 MiB of entries were dropped in front of a full disk, the trail had no entry
that said so.

**Cause:** That entry, and all that followed until the file was opened again, came after the gap in
the old log, and the file skipped them.

**Fix:** The ledger starts a new log as soon as it has dropped entries, and only then tells the
trail.

**Test:** `BareLedgers.KeepTheTrailsEntryThatSaysThatOthersWereDropped`.

**Cost:** None.

**Attacked:** A second overflow dropped the entry about the first, so the trail counted half of the
loss. The count now runs from the gateway's start
(`BareLedgers.CountAllThatWasDroppedThoughTheEntryThatSaidSoWasDroppedToo`).

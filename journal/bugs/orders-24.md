# ORDERS-24: Some damage to a ledger is taken for a failing disk, and never repaired

**State:** fixed

**Found by:** the audit.

**Showed:** After a bit flipped in a column's name, the gateway stayed `catching_up` and `failing`.

**Cause:** Only two of SQLite's errors counted as damage.

**Fix:** A fixed statement that does not fit the file's tables counts as damage too.

**Test:** `TwoGateways.SetAsideAFileWhoseTablesAreDamaged`.

**Cost:** None.

**Attacked:** Nearly 8,000 single flips, over the header, the tables and the rows. Seven, all in the
header's byte for the write format, left the file read-only for good. That now counts as damage
(`TwoGateways.SetAsideAFileWhoseHeaderForbidsWriting`).

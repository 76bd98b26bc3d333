# ORDERS-23: A saved lock loses its record to an unlock that overtakes it

**State:** fixed

**Found by:** the audit.

**Showed:** A lock waited for the ledger, and an unlock under the same name ended its entry. The
lock was then saved with no reason or date, and no gateway would have restored it.

**Cause:** The unlock ended entries whose locks were not yet decided.

**Fix:** A lock that is not refused writes a new entry once it has its outcome. No earlier unlock
can name that one.

**Test:** `MaintenanceLocks.KeepTheirRecordIfAnUnlockOvertakesThem`, and `…AndNobodySeesThemTaken`.

**Cost:** See [CORE-2](core-2.md).

**Attacked:** The unlock came through the other gateway, and the record was kept. If the locking
gateway then died before it had the outcome, the lock was recorded again without its reason. A gateway
that sees a lock within five seconds of its request now takes the reason from that, though its entry has
been ended: `MaintenanceLocks.KeepTheirReasonIfAnUnlockOvertakesThemAndTheirGatewayThenDies`.

# DEADLINE-6: Slow gateway disks refuse every plain lower limit, and drains

**State:** fixed

**Found by:** an independent test of the orders' deadline, on real processes.

**Showed:** With one gateway and 0.5 s for each sync, none of 8 lower limits applied, and a drain got 503. 3bddfc9d took them all.

**Cause:** Two fixes of this round caused it. That of [WITNESS-4](witness-4.md) counted the wait for the audit entry against the 45 cycles. That of [LISTED-22](listed-22.md) gave each entry at a site's only gateway a second sync, so the trail's own second ran out too.

**Fix:** [The deadline stands still](../doubt-and-deadlines.md#one-deadline) while a call awaits its turn. A hang in that wait still counts, and a sender that leaves still ends the call. Only the accounts keep the second sync. An expiry that a client chose cannot move, which is [LISTED-45](listed-45.md).

**Test:** `OfEachKind/AChange.OutlastsASlowDiskWhileItsSenderWaits/*`, `ACallsDeadline.IsPutOffByTheWaitForTheAuditTrailAndNoMore` and `ACallsDeadline.CountsAHangDuringTheWaitForTheAuditTrail`.

**Cost:** While its connection is open, a plain order may apply up to a second later, as in 3bddfc9d.

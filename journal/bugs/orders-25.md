# ORDERS-25: A start with the wall clock 74 years ahead or more empties the trail for good

**State:** fixed

**Found by:** the audit.

**Showed:** At 80 years ahead a gateway dropped its whole trail, and never fetched it again. After a
week the accounts would have gone too.

**Cause:** What was to be kept for ever expired after 73 years.

**Fix:** An entry with that lifetime never expires. This goes by the stored row, so it covers
existing files.

**Test:** `TwoGateways.KeepTheTrailAndTheAccountsThoughAWallClockIsACenturyAhead`.

**Cost:** None.

**Attacked:** Accounts made with the clock 73, 150 and 205 years ahead, and in 1971, each with a
week before and after the correction. All were kept. A ledger takes no entry dated after 2248, which
is later than Linux lets a clock be set.

# ORDERS-21: Once a wall clock has been ahead, the earlier change can win for as long

**State:** fixed

**Found by:** the audit.

**Showed:** An account that was promoted at one gateway, and 3 s later demoted at the other, ended
as an engineer.

**Cause:** Ticks never come back. Once they were ahead of the wall clock they only counted entries,
so the busier gateway won.

**Fix:** Ticks go on at the pace of the steady clock from the highest that is known, and each reply
carries its gateway's reading. So the later change wins for every subject of the ledger, whatever
the wall clocks said before the gateways parted.

**Test:** `TwoGateways.LetTheLaterChangeWinThoughAWallClockWasOnceAhead`.

**Cost:** Ticks that are once ahead stay ahead, which nothing shows. An older build orders the
entries alike, but its own ticks still only count. Nothing can tell which of two changes was the
later if a wall clock is stepped while the gateways are apart, so a role does not depend on that.

**Attacked:** A clock stepped ahead during the partition still made the promotion win. A change of
role now names those that it replaces, under the new key `replaces`, and the lowest of the rest
holds; an older build ignores the key.
`Accounts.ADemotionWinsThoughAWallClockIsSteppedWhileTheGatewaysAreApart`. Other subjects still go
by their ticks.

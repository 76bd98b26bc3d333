# LISTED-47: Two of 4,000 simulated runs with old disks lost a turbine's saved limit

**State:** fixed

**Found by:** [an oracle of the export limit](../export-without-guesses.md), with seeds 7700177 and 7702602 on commit 022c1c42. An independent test of suspected losses traced them.

**Showed:** With whole gateways in every seed, and mostly export orders, a turbine ran without a limit that had been saved. That breaks P3 and P16.

**Cause:** In one run, a cold start took the newest disks although they had forked before an order that another disk had. In the other, a gateway vouched for a history that lacked the limit.

**Fix:** Commit d50e44a4, which added `would_lose_orders_of` to the cold start and a rule to the witness. Each run fails again if its part is taken out. Since then seeds 7700000 to 7703999 pass with the same mix of orders, as does each of the two scenarios under 150 other seeds.

**Test:** `ColdStartTally.DoubtsTheNewestDisksIfTheyForkedBeforeAnOrderThatAnotherHas` and `WholeGateways.ALaterOrderDoesNotHideThatALimitFromAHoldWasLost`.

**Cost:** That block of the cold start may be the cause of [LISTED-27](listed-27.md).

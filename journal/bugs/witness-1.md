# WITNESS-1: A lower export limit is never written, and is called replaced

**State:** fixed

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** With one unit unheard and one undeciding, a raise left every gateway `unknown`. A later limit of 1.2 MW was then dropped, and the farm gave 2.39 MW with no alarm.

**Cause:** One flag meant both "a newer order exists" and "this gateway is unsure", and either kept it from writing any share of its order. While the limit was `unknown`, a lower one also did not count as a curtailment, so failed disks refused it.

**Fix:** The two are apart: see [the decision](../doubt-and-deadlines.md). Only a higher ordinal, or a lower share under its own, replaces an order. Doubt forbids raises and allowances, and the newest order's lower share is still written. In doubt, a curtailment is judged by the newest share at the units.

**Test:** `WithAnyUnitsAway/ALowerExportLimit.*`, `ExportLimitWithUnitsAway.LowersAShareButRaisesNoneWhileAnotherOrderMayBeLater`, `ALedgerThatLacksAnExportOrder.StillWritesTheLowerShareOfItsNewestOrder` and `ALedgerThatLacksAnExportOrder.TakesALowerLimitButNoHigherOneWhileEveryDiskIsFull`.

**Cost:** In doubt the farm keeps to its shares, so it may give less than the limit, and falls to it with no ramp.

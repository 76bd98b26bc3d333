# LISTED-7: Orders that are saved after a start was forced during a move can be lost

**State:** open, tried

**Found by:** a review of the project's own record ([sample-log](../sample-log.md), [spec/sample-log/README.md](../../spec/sample-log/README.md)). It rests on that record, and has not been reproduced since.

**Showed:** The model still loses orders with a forced start and an emptied disk. It has no old disks, and no cycles that go back. That breaks P3 and O13.

**Cause:** A force in src/core/unit/base_search.cpp may pass over the last copy of those orders.

**Fix:** None is possible in the unit. The loss that remains in the model needs no move: an order is on two disks, one is emptied, and an engineer forces a start without the other. No disk that takes part has the order, and the promises except a setpoint that an engineer so overrides. But the loss does not pass unnoticed. `saved` is answered only once a gateway has a copy, that gateway objects to any generation which does not descend from it, whatever its hosts, and the turbine stays held until a confirmation retakes the order.

**Second reading:** The argument holds, with one correction. The test forces the unit directly, but `tidal force-cold-start` also confirms (`Confirmations::on_forced_cold_start`). So no second command is needed: the force itself retakes the witnessed locks, stop, lower limits, law and parameters, and the turbine is held until it has. What stays lost is a start or a higher limit, or any order whose only witness the engineer leaves out by name. That is now [an assumption](../../docs/promises.md#what-is-not-promised).

**Test:** `AUnit.DISABLED_KeepsASavedOrderThroughAForceAndAnEmptiedDisk`. `AUnit.HoldsItsTurbineIfAForceAndAnEmptiedDiskHaveLostASavedOrder` shows that a gateway notices.

**Cost:** none

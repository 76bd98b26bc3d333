# LISTED-7: Orders that are saved after a start was forced during a move can be lost

**State:** open, tried

**Found by:** a review of the project's own record ([sample-log](../sample-log.md), [spec/sample-log/README.md](../../spec/sample-log/README.md)). It rests on that record, and has not been reproduced since.

**Showed:** The model still loses orders with a forced start and an emptied disk. It has no old disks, and no cycles that go back. That breaks P3 and O13.

**Cause:** A force in src/core/unit/base_search.cpp may pass over the last copy of those orders.

**Fix:** None is possible in the unit. The loss that remains in the model needs no move: an order is on two disks, one is emptied, and an engineer forces a start without the other. No disk that takes part has the order, and the promises except a setpoint that an engineer so overrides. But the loss does not pass unnoticed. `saved` is answered only once a gateway has a copy, that gateway objects to any generation which does not descend from it, whatever its hosts, and the turbine stays held until a confirmation retakes the order.

**Test:** `AUnit.DISABLED_KeepsASavedOrderThroughAForceAndAnEmptiedDisk`. `AUnit.HoldsItsTurbineIfAForceAndAnEmptiedDiskHaveLostASavedOrder` shows that a gateway notices.

**Cost:** none

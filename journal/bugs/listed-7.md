# LISTED-7: Orders that are saved after a start was forced during a move can be lost

**State:** open, not reached

**Found by:** a review of the project's own record ([sample-log](../sample-log.md), [spec/sample-log/README.md](../../spec/sample-log/README.md)). It rests on that record, and has not been reproduced since.

**Showed:** The model still loses orders with a forced start and an emptied disk. It has no old disks, and no cycles that go back. That breaks P3 and O13.

**Cause:** A force in src/core/unit/base_search.cpp may pass over the last copy of those orders.

**Fix:** None yet. To try: check that the gateways' witnesses notice every such loss, and hold the turbine.

**Test:** None yet. It has shown only in the model, which has no witnesses.

**Cost:** none

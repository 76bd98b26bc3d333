# RAMP-1: Frequent export orders slow a ramp

**State:** fixed

**Found by:** an independent test of the clients and the operator's tools, as a lead.

**Showed:** With three orders a second, a ramp of 5 kW/s moved 17% too slowly on real processes, and 23% in virtual time, both up and down. docs/export-limit.md says that later changes keep the rate (T8). A falling ramp thus kept the farm higher than it should.

**Cause:** `ExportController::order_for` fixes where an order's ramp begins as the order arrives, and `present_ramp` started it only in the first round after it was in the ledger. Each order lost the time between.

**Fix:** A gateway notes how far the target had come when it took up the order, and ramps on from there and then. That gains at most 2 s of the ramp.

**Test:** `ExportControl.KeepsTheRateOfARampThroughThreeOrdersASecond`.

**Cost:** none

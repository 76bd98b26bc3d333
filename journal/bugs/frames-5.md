# FRAMES-5: A late frame forces a cold start after its second

**State:** fixed

**Found by:** an independent test of late frames.

**Showed:** A force whose frame had waited six seconds in a queue started a blocked unit when the queue emptied.

**Cause:** The order has no expiry, and a replica counted its life from its arrival.

**Fix:** Its 100 cycles count from when it was sent, as for [FRAMES-1](frames-1.md). When they are over, the replica also withdraws the base that it has on offer, which used to stand for ever.

**Test:** `AForcedColdStart.LapsesASecondAfterItWasSent` and `AForcedColdStart.LapsesEvenIfItsBaseIsAlreadyOnOffer`.

**Cost:** A gateway whose round trip to a unit is near 50 cycles cannot give it such orders.

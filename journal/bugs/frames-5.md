# FRAMES-5: A late frame forces a cold start after its second

**State:** open, tried

**Found by:** an independent test of late frames.

**Showed:** A force whose frame had waited six seconds in a queue started a blocked unit when the queue emptied.

**Cause:** The order has no expiry, and a replica counted its life from its arrival.

**Fix:** A replica drops a gateway's switch, move, drain, force or confirmation if the frame's round trip is over 50 cycles, or too long to measure. That mends the case above. A frame that waits for less is still taken, so the order can apply up to 50 cycles after it should have lapsed. An expiry in the frame would end that, and needs a new format.

**Test:** What is open: `AForcedColdStart.DISABLED_LapsesASecondAfterItWasSent`. `Drain.IsNotTakenFromAFrameThatTheNetworkHeldUp` guards the check.

**Cost:** A gateway whose round trip to a unit is that long cannot give it such orders.

# FRAMES-1: A late frame switches the law after its order has failed

**State:** open, tried

**Found by:** an independent test of late frames.

**Showed:** A switch whose frames had waited four seconds in a queue undid a later one that was saved.

**Cause:** The order has no expiry, and a replica counted its life from its arrival.

**Fix:** A replica drops a gateway's switch, move, drain, force or confirmation if the frame's round trip is over 50 cycles, or too long to measure. That mends the case above. A frame that waits for less is still taken, so the order can apply up to 50 cycles after it should have lapsed. An expiry in the frame would end that, and needs a new format.

**Test:** `AWaitingOrder.ToChangeTheLawIsNotTakenFromAFrameThatWasHeldUp`. What is open: `AWaitingOrder.DISABLED_ToChangeTheLawLapsesOnItsWay`. `Drain.IsNotTakenFromAFrameThatTheNetworkHeldUp` guards the check.

**Cost:** A gateway whose round trip to a unit is that long cannot give it such orders.

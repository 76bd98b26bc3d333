# FRAMES-1: A late frame switches the law after its order has failed

**State:** fixed

**Found by:** an independent test of late frames.

**Showed:** A switch whose frames had waited four seconds in a queue undid a later one that was saved.

**Cause:** The order has no expiry, and a replica counted its life from its arrival.

**Fix:** A replica dates a switch, move, drain or confirmation by its frame's round trip, and the order lapses 50 cycles after it was sent. From format 13 that expiry goes with it to the leader and into the log, and the step checks it. A gateway drops an order that has waited in its own outbox. [The design](../format-13.md).

**Test:** `AWaitingOrder.ToChangeTheLawLapsesOnItsWay`, `AWaitingOrder.TakesItsExpiryAlongToTheLeader`, `ANotedOrder.IsSkippedByTheStepOnceItHasLapsed` and `Drain.IsNotTakenFromAFrameThatTheNetworkHeldUp`.

**Cost:** A gateway whose round trip to a unit is near 50 cycles cannot give it such orders. A shorter life caused [RAISE-4](raise-4.md).

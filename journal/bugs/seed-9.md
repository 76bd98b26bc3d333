# SEED-9: Thousands of orders a second to one group crowd out its restarts

**State:** fixed

**Found by:** 3,000 runs of the simulator in groups: `tidal campaign --seeds 32842 --only "in groups"`.

**Showed:** One group of 50 got 2,500 orders a second. After a power cut, 12 turbines were still stopped though each had been sent nine restarts. In a shorter case, 203 orders ended as unknown, and orders took 334 ms to take effect (p99). At 1,000 a second, or in groups of one, none was unknown and they took 20 ms. No saved order is lost, and stops go ahead of other orders.

**Cause:** A gateway sent each order in a frame of its own, so a link's budget lasted for about six orders a cycle. The link dropped the rest, stops and restarts among them, and their copies met the same fate. The budget of the way back had room for reports, and none set aside for answers.

**Fix:** A request waits for its link's credit, and then shares a frame with those that came meanwhile (`OrderBook::post_to`). That left 25 of the 203 unknown. The way back has 14 more bytes for each unit and cycle, which left none. See [farm-wide-orders](../farm-wide-orders.md).

**Test:** `AFloodOfOrders.ToOneGroupLeavesNoneUnknownAndCrowdsOutNoRestart` plays the bug's own scenario.

**Cost:** A link from a group of 50 to a gateway is planned with half as many bytes again.

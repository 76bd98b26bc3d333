# SEED-9: Thousands of orders a second to one group crowd out its restarts

**State:** open, not reached

**Found by:** 3,000 runs of the simulator in groups: `tidal campaign --seeds 32842 --only "in groups"`.

**Showed:** One group of 50 got 2,500 orders a second. After a power cut, 12 turbines were still stopped though each had been sent nine restarts. In a shorter case, 203 orders ended as unknown, and orders took 334 ms to take effect (p99). At 1,000 a second, or in groups of one, none was unknown and they took 20 ms. No saved order is lost, and stops go ahead of other orders.

**Cause:** Not traced in full. The links between a gateway and a controller have a budget of about one frame a cycle, and what finds no room is dropped and sent again. A restart ranks as any other order.

**Fix:** None yet. A gateway could refuse at once the orders that its link has no room for.

**Test:** `tests/open_bugs/scenarios/orders-flood-one-group.toml`.

**Cost:** none

# READ-1: Gateways are not shown to keep up with 10,000 turbines at a 10 ms cycle

**State:** open, tried

**Found by:** `tidal-gateway-bench`, on a machine whose load was 100 ([the journal](../reading-a-large-farm.md)).

**Showed:** With 40 watchers and 200 orders a second, 904 of 1,926 orders were not answered as saved, and half of the calls for the status failed. Each gateway got only 0.7 cores.

**Cause:** One thread applies 300,000 reports a second, and also serves the orders.

**Fix:** In part: 4,000 now keep up. To try: let a replica report less often while only its measurements change.

**Test:** None yet. It needs a quiet machine, and speed is shown by a benchmark.

**Cost:** none

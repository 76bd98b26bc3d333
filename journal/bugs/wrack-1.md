# WRACK-1: The simulator's oracle flags an order that a power cut lost before it was saved

**State:** open, not reached

**Found by:** an independent test, which traced [an earlier flag](../promise-check-runs.md#groups-automatic-restarts-and-types).

**Showed:** With whole gateways, 7 of 120 random scenarios of power cuts ended with "one order applied twice". In each, the unit had decided the order and lost its power before two disks had it.
The cold start began from a revision before the order's, no answer had left, and the gateway's repeat was then taken once. [The promises](../../docs/promises.md#what-is-not-promised) allow that, and so does `tidal check`.
No client is told anything wrong. But the oracle reports each rule only once, so this flag can hide a real one in the same run.

**Cause:** `KeyOracle::on_decided` lets an order apply again only at a unit that has lost two disks.

**Fix:** None yet. It should forget an order when a cold start begins from a revision before it, unless that order was answered as saved.

**Test:** `tests/open_bugs/scenarios/unsynced-order-is-taken-again.toml`.

**Cost:** none

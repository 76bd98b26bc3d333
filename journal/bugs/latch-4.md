# LATCH-4: A returning gateway switches a turbine off for a trip that was dealt with

**State:** open, tried

**Found by:** an independent test of the witness's fixes.

**Showed:** Both gateways saw a trip that the plant's disk then lost. Gateway 0 switched the turbine off, and an operator ordered it to run. Gateway 1 came back and switched it off again, with an audit entry.

**Cause:** The fix of [UNIT-1](unit-1.md) caused it; 3bddfc9d loses the trip instead. The stop that stands in for the latch needs no restart, so the unit counts none, and the other gateway cannot tell that anybody has looked.

**Fix:** From format 13 the gateway's stop names the lost latch. The unit makes its turbine latch again, once, and reports which stop that was. Another gateway then takes it for settled. [The design](../format-13.md). The unit remembers only the last such stop, so gateways [keep each one in their ledger](../links-of-descent.md#stops-that-have-ended), and catch up with that before they switch a turbine off.

What remains: a gateway that was away for two returns while no gateway that saw the first is in reach. It switches the turbine off, and we hold that no fix is possible. A unit's state is bounded, so a longer list would only move that bound. Counts and cycles cannot show that a restart came after the trip, since the gateway may have had both from a replica that was behind. So it cannot tell this from a trip that nobody has looked at, and errs towards a stop.

**Test:** `AWatchedLatch.DISABLED_IsSettledForAGatewayThatWasAwayForTwoThatWereLatchedAgain`. For the rest: `ALatch.IsSettledForAGatewayThatWasAwayForTwoThatWereLatchedAgain`, `ALatch.ThatWasLatchedAgainAndLiftedIsSettledForAGatewayThatReturns` and `AUnit.MakesItsTurbineLatchALostStopOnceHoweverManyGatewaysAsk`.

**Cost:** Such a turbine needs a restart by name, as well as an order to run. While another gateway is away, one that may have missed the end of a stop switches a turbine off for a lost latch 2 s later. A turbine that has just restarted obeys nothing meanwhile.

# NEW-89: The rest of a farm order is applied when its hung gateway wakes

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** A gateway was paused just after it had begun to send an order for all turbines. When it woke, it
put 16 of them back over a newer limit.

**Cause:** An order leaves in batches. Whether it had waited too long was judged once, and each turbine got a
fresh expiry when its turn came.

**Fix:** It is judged again at each turbine. If that turn is more than a request's life late, only a stop is
sent.

**Test:** `Stops.AreAllThatIsSentOfTheOrdersWhoseTurnCameWhileTheGatewayHung`.

**Cost:** none

**Attacked:** A gateway was paused at a drawn moment in 24 farm orders: curtailments, keyed limits, and stops with a limit, with
and without a key. Only the keyed stop with a limit put its limit over a newer one, after hangs of about 1.5 s but not of 5 s
(NEW-131).

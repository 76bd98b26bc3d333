# NEW-132: An OPC UA lock that was removed comes back when a hung gateway wakes

**State:** fixed

**Found by:** a tester of a fix

**Showed:** The bridge repeated a lock at the second gateway. Lock, Unlock and Run were Good. Then the first gateway
woke, and locked the turbine again.

**Cause:** A stop or a lock applies however long it has waited, and the bridge answered Good with a copy still open.

**Fix:** The bridge sends stops and locks with `?unless_hung=1`, and a gateway that hung drops those. Only if none
saves it are plain copies left with the gateways, and the answer is then `BadTimeout`.

**Test:** `Stops.ThatTheirSenderTakesToAnotherGatewayAreNotSentAfterAHang`, and "leaves a lock with a gateway that
hangs…" in opcua/test/orders.test.js.

**Cost:** A stop that expired at every gateway is `BadTimeout`, not refused. A gateway of the previous release
ignores the parameter. For `tidal lock`, see [NEW-146](new-146.md).

**Attacked:** Over HTTP, a gateway was paused at nine moments from 0 to 25 ms after a lock with `unless_hung`, while the other
locked, unlocked and started the turbine: the lock never came back. The bridge's side was only read, as the bug's script could not
be set up (its OPC UA client ended).

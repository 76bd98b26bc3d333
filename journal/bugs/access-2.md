# ACCESS-2: An OPC UA stop is undone by an order to run that was sent before it

**State:** fixed

**Found by:** the audit.

**Showed:** One Write set two limits and Run, and a Stop followed 8 ms later. The Stop was Good, and
the turbines then ran, in 20 of 20 tries.

**Cause:** The order waited in the bridge, and got its label only when its turn came. The gateway
took it for a new one.

**Fix:** The bridge follows the known stops with every frame. It fixes an order's id, deadline and
`known_stops` when it receives the order, and a gateway holds a first attempt, or an unlock, to them
too. The methods of one Call begin together, so none is dated late.

**Test:** `opcua/test/orders.test.js`; "lets no order to run undo a stop" and "lets no unlock remove
a lock" in `bridge.test.js`;
`OrdersToRun.ThatWaitedAtABridgeNameTheStopThatItKnewEvenAtTheFirstAttempt`.

**Cost:** Ten more small calls a second to one gateway. An order to run is refused for about 0.1 s
after a stop that came by another route. A gateway of the previous build ignores `known_stops` on a
first attempt, and refuses an unlock that has them, so upgrade the gateways before the bridge.

**Attacked:** A start in the socket of a paused bridge while a stop was saved over HTTP, and Unlock
then Lock in one Call on a locked turbine. The stop and the lock held each time.

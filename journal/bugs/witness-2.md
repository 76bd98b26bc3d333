# WITNESS-2: An order that was given up undoes a later limit when a link heals

**State:** open, tried

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** A client sent "off" and 500 kW into a dead link, and closed its connections. The other gateway then saved 400 kW for the farm and 50 kW for the turbine. The link healed, and both old orders applied.

**Cause:** Only a start without `known_stops` was checked for a sender that had left.

**Fix:** Every change now has [one deadline](../doubt-and-deadlines.md), which also ends when its sender leaves. That mends the case above, and the same in curtailments, parameters, laws, drains, accounts and Modbus. It missed a sender that leaves after the first sending: see [DEADLINE-4](deadline-4.md) for laws, and [DEADLINE-5](deadline-5.md) for setpoints. From format 13 the limits beside a stop lapse too, even under a key or an id. A drain or undrain sends no further order once its sender has left.

What remains: a plain order is dated by its arrival if its sender gives up without closing, or its close is lost. No fix is possible. Such a request has no id, expiry, key or condition, and TCP dates each retransmission anew. So the gateway gets the same bytes on an open connection as from a client that has just sent them, and it must obey that client. To refuse every plain order would end Modbus and each documented `curl` example. The command line, the console and the OPC UA bridge send an expiry or a condition with every limit.

**Test:** `ACallsDeadline.DISABLED_CountsFromWhenAPlainOrderWasSent` shows the remainder. `OfEachKind/AChange.*`, `ACallsDeadline.*`, `AStopWithALimit.*` and `AbandonedOrders.*` guard what is mended.

**Cost:** A change without an id waits 2 ms and two round trips, beside its audit entry. A client that closes its sending half before the answer can only stop and lock. A drain that is given up may leave its host drained in part, until it is repeated or undrained.

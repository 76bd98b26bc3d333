# WITNESS-2: An order that was given up undoes a later limit when a link heals

**State:** open, tried

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** A client sent "off" and 500 kW into a dead link, and closed its connections. The other gateway then saved 400 kW for the farm and 50 kW for the turbine. The link healed, and both old orders applied.

**Cause:** Only a start without `known_stops` was checked for a sender that had left.

**Fix:** Every change now has [one deadline](../doubt-and-deadlines.md), which also ends when its sender leaves. That mends the case above, and the same in curtailments, parameters, laws, drains, accounts and Modbus. It missed a sender that leaves after the first sending: see [DEADLINE-4](deadline-4.md) for laws, and [DEADLINE-5](deadline-5.md) for setpoints. These cases remain:

- Values that have left with a stop are sent again with it, and a drain or undrain that has begun is finished.
- Values beside a stop that has a key or an id go with that stop, since every gateway must send one body under one id. To send them apart needs format 13.
- A plain order is dated by its arrival if its sender gives up without closing, or its close is lost. Nothing in such a request shows its age. The command line, the console and the OPC UA bridge send an expiry or a condition with every limit.

**Test:** `OfEachKind/AChange.*`, `ACallsDeadline.*` and `AbandonedOrders.*`. `ACallsDeadline.DISABLED_IsNotOutlastedByTheValuesBesideAKeyedStop` shows what is open.

**Cost:** A change without an id waits 2 ms and two round trips, beside its audit entry. A client that closes its sending half before the answer can only stop and lock.

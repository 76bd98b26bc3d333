# NEW-7: One OPC UA Write of many stops holds up everybody's

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** A viewer wrote Run = false 6,000 times in one request. An operator's stop then took 7 s.

**Cause:** Since [ACCESS-12](access-12.md) each stop was sent at once, on a connection of its own.

**Fix:** A session has at most two stops, and two locks, under way for the same turbines. Equal ones
that wait are sent as one. The operator's stop now takes 16 ms.

**Test:** "floods no gateway with stops" in `opcua/test/orders.test.js`.

**Cost:** A third stop of the same turbines waits for one of the first two.

**Attacked:** Broke with 40 sessions of one viewer and 20 turbines: an operator's stop took 2 to 3
s. All viewers together now have two stops under way, and it takes under 30 ms ("lets viewers' stops
take turns"). Operators are not held to that, since they may stop every turbine anyway.

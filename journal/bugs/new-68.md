# NEW-68: The OPC UA bridge stays with a gateway that reaches one host

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** Every write was unknown for as long as the cut lasted, with a sound gateway at hand.

**Cause:** The bridge, and the console too, left a gateway only if it heard no turbine at all.
[ORDERS-8](orders-8.md) had mended only the command line.

**Fix:** Each asks its gateway now and then which units it does not hear. If there are any, it asks the
others, and moves to one that hears more.

**Test:** `opcua/test/orders.test.js`, `console/test/informed.test.ts`, and "moves from a gateway that hears fewer
turbines…" in `console/test/gateways.test.ts`. The console's move was not tried with a real cut.

**Cost:** One more call a second from the bridge, and one in two seconds from the console. Writes in the first
second or two of a cut are still unknown.

**Attacked:** On a site with TLS, each gateway in turn was cut from two of three hosts, and the bridge's writes were all Good 3 s
later. With a one-way cut, in which its gateway hears the hosts but cannot send to them, the bridge stayed and all twelve writes
timed out (NEW-119); the console's move was only read.

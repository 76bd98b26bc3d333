# NEW-67: An OPC UA export order that waited in the bridge lifts a newer limit

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** A lift waited for a paused gateway, or in a paused bridge, and then replaced a limit that had been
set meanwhile.

**Cause:** The bridge fetched `if_order` when it sent the order, so it always named the newest.

**Fix:** The bridge learns the export order with each frame, and fixes it when it receives an order. Only the
same session's own last order takes its place.

**Test:** `opcua/test/orders.test.js`.

**Cost:** Ten more small calls a second. A limit that is written within about 0.1 s of somebody else's is
refused.

**Attacked:** The bridge was paused six times, for 0.05 to 0.65 s beyond the saving of a lower limit, with a lift in its socket;
each lift was refused and the newer limit stayed. It held with a paused gateway too, and with TLS a lift 0.4 s after another's
limit was taken.

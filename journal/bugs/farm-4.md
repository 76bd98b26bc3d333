# FARM-4: An old "off" that waited at a hung gateway lifts a newer limit

**State:** fixed

**Showed:** The farm went to 3.9 MW after 1 MW had been saved through the other gateway.

**Cause:** An order had no expiry, and was ranked by when it was carried out.

**Fix:** Its ordinal is fixed when it is read, from the cycle in which it reached the socket. It is refused if
it has waited 2 s, or if another order has been given since it arrived.

**Test:** `ExportRoutesTest.RefusesAnOrderThatWaitedTooLongOrWhileANewerWasGiven`.

**Cost:** Two more reasons for a 409. An order that is delayed on the network, before it reaches the gateway's
machine, still counts from its arrival.

# ACCESS-12: An OPC UA stop waits behind its session's other writes

**State:** fixed

**Found by:** the audit.

**Showed:** Behind 200 writes of a limit, Run = false took 3 s.

**Cause:** A stop was queued behind its session's orders, so that no start could overtake it.

**Fix:** A stop or lock is sent at once. A start that it passes is refused, since
[ACCESS-2](access-2.md).

**Test:** "sends a stop past the orders that wait" in `opcua/test/orders.test.js`.

**Cost:** An order to run that is sent before the stop's answer is refused, even in the same Write.

**Attacked:** Stops now had no bound, so a viewer could hold up everybody's:
[NEW-7](new-7.md).

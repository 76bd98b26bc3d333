# NEW-70: A Modbus order to run long after a stop is refused if a read follows it closely

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** Three seconds after a stop's answer, an order to run with a read right behind it got exception 4.

**Cause:** A request with bytes behind it was dated by the request before it.

**Fix:** The server notes that a connection is quiet, before each answer and every 20 ms. No later request is
dated before that.

**Test:** `ModbusConnection.DatesARequestAfterTheLastAnswerThoughAnotherFollowsItClosely`.

**Cost:** none. HTTP requests that are sent without waiting for an answer are still dated in the old way,
which `api.md` now says.

**Attacked:** Fifteen orders to run, each sent 0.15 s after a stop's answer with a read right behind it, were all taken. None of
30 orders to run that were sent just ahead of a stop undid it.

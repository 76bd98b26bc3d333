# NEW-69: A Modbus stop waits behind its connection's writes to a dead turbine

**State:** fixed

**Found by:** a tester of the clients and connectors

**Showed:** A stop for a healthy turbine took 7.3 s, behind eight limits for one that hung.

**Cause:** The server read a connection's next request only after it had answered the last.

**Fix:** It reads up to 128 ahead. A write waits only for earlier writes to its turbine, and a bare stop for
nothing. A write that has waited for a second gets exception 6, unless it stops.

**Test:** `ModbusConnection.LetsAStopAndAnotherTurbinesWritePassTheWritesThatWait`,
`ModbusRequestOrder.GivesUpAWrite…`.

**Cost:** Answers to open requests can come in another order. A stop behind more than 128 open requests still
waits for room.

**Attacked:** In 30 bursts on one connection that mixed limits, reads and an order to run with a stop behind them, the turbine
always ended stopped. But 12 or more clients with 128 farm-wide stops open each held an HTTP stop and lock at that gateway for 8 s
to over 20 s, against 0.06 s with one open each (NEW-130).

# CONNECT-2: One lost Modbus reply latches a turbine, with the default map

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** With a PLC that answers in 15 ms, one of ten single losses latched `bad_sensor`, "flow is stale". With replies of 5 or 10 ms none did. By R4 a lost reply stops nothing.

**Cause:** `timeout_ms` equals `stale_after_ms`. After the timeout came a write, and the poll began again from its start, which used up the patience too.

**Fix:** A reply is given up while there is still time to ask again, and that request is repeated at once ([one-connection](../one-connection.md)).

**Test:** `RequestSchedule.LetsNoLostReplyTripTheWatchdogOrRaiseAnAlarm` and `ModbusDriver.InServiceAsksOnceMoreForALostReply`.

**Cost:** none

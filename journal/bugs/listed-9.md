# LISTED-9: The Modbus driver takes another unit's reply

**State:** fixed

**Found by:** a review of the project's own record ([declared-signals](../declared-signals.md)). It has been reproduced.

**Showed:** A turbine went on generating on replies from unit 77, as a faulty bridge might send. Another length or echoed address passes too. That breaks R2 and R6.

**Cause:** src/turbine/drivers/modbus_connection.cpp does not compare these with the request.

**Fix:** The connection frames its own requests, and compares every byte of a reply that is not data. If one differs, it connects again.

**Test:** `ModbusConnection.TakesNoReplyWithAnotherProtocolLengthUnitOrAddress`.

**Cost:** A device that does not echo the unit id needs its own as `unit_id` in the map.

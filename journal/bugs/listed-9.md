# LISTED-9: The Modbus driver takes another unit's reply

**State:** open, not reached

**Found by:** a review of the project's own record ([declared-signals](../declared-signals.md)). It has been reproduced.

**Showed:** A turbine went on generating on replies from unit 77, as a faulty bridge might send. Another length or echoed address passes too. That breaks R2 and R6.

**Cause:** src/turbine/drivers/modbus_connection.cpp does not compare these with the request.

**Fix:** None yet. To try: compare them, and reset the connection if they differ.

**Test:** `tests/open_bugs/device/modbus_driver_takes_another_units_reply.py`.

**Cost:** none

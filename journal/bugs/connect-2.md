# CONNECT-2: One lost Modbus reply latches a turbine, with the default map

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** With a PLC that answers in 15 ms, one of ten single losses latched `bad_sensor`, "flow is stale". With replies of 5 or 10 ms none did. By R4 a lost reply stops nothing.

**Cause:** `timeout_ms` equals `stale_after_ms`, and src/turbine/drivers/driver_thread.cpp dates values from the poll's start. Two polls, a write and the timeout use up the patience too.

**Fix:** None yet. To try: choose defaults that leave time for one more poll, and have `check` compare them with the device's delay.

**Test:** `tests/open_bugs/device/one_lost_reply_latches_a_turbine.py`.

**Cost:** none

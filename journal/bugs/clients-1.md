# CLIENTS-1: One subscriber's full queue keeps old OPC UA values Good for every client

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** With no gateway, 20 s after a saved stop, another client read Run = true and 500 kW as Good. With one turbine silent, a parked one read 1.2 rad/s, 37 s old. By M5 old data is Bad.

**Cause:** node-opcua throws when a queue overflows on a status other than Good. The fallback in opcua/connections.js throws again, which ends the loops in opcua/address-space.js.

**Fix:** None yet. To try: replace `_setOverflowBit`, and catch for each item.

**Test:** `tests/open_bugs/clients/one_full_opcua_queue_keeps_old_values_good_with_no_gateway.py` and `tests/open_bugs/clients/one_slow_opcua_subscriber_freezes_everyones_measurements.py`.

**Cost:** none

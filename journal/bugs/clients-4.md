# CLIENTS-4: Modbus and OPC UA give a dead device's readings as live

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** The gateway listed the speed as 20 s old. Modbus gave it with Q = 1 and an age of 7 ms, OPC UA as Good, and history as a flat line. By M2 and M5 old data never looks live.

**Cause:** src/gateway/modbus/register_map.cpp and the stream's columns ask only whether the sample is fresh.

**Fix:** None yet. To try: give 0x8000, null and a gap for each suspect input.

**Test:** `tests/open_bugs/clients/modbus_and_opcua_give_a_dead_devices_readings_as_live.py`.

**Cost:** none

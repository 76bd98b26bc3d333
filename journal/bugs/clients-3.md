# CLIENTS-3: The stream and OPC UA show a dead turbine at its last power

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** Twenty seconds after its PLC died, the stream had 262 kW beside a farm total of 0, and OPC UA gave that as Good. docs/signals.md says that it is shown at 0 W.

**Cause:** The stream's column in src/gateway/monitoring/status.cpp takes the raw sensor.

**Fix:** None yet. To try: have the view give each reading as an optional, so that only recordings see raw values.

**Test:** `tests/open_bugs/clients/stream_and_opcua_show_a_dead_turbine_at_its_last_power.py`.

**Cost:** none

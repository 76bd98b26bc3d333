# CLIENTS-5: After a rename, OPC UA stops the wrong turbine

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** Two names were swapped by a reload, as docs/shift.md describes. Twenty seconds later a new session browsed for North and stopped it. The answer was Good, South stopped, and North ran on.

**Cause:** opcua/server.js reads names only when turbines are added.

**Fix:** None yet. To try: poll the names, and rename the nodes.

**Test:** `tests/open_bugs/clients/opcua_keeps_old_names_and_stops_the_wrong_turbine.py`.

**Cost:** none

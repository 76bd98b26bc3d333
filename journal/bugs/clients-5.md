# CLIENTS-5: After a rename, OPC UA stops the wrong turbine

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** Two names were swapped by a reload, as docs/shift.md describes. Twenty seconds later a new session browsed for North and stopped it. The answer was Good, South stopped, and North ran on.

**Cause:** opcua/server.js reads names only when turbines are added.

**Fix:** The bridge asks the gateway that it follows for the names twice a second, and renames its nodes. Each `EURange` follows the farm's size and ratings. `tidal status --watch` reads the names for each page.

**Test:** "finds each turbine under the name that the gateways now give it" and "widens the range of the farm's power as the farm grows", in opcua/test/surroundings.test.js.

**Cost:** Two small calls a second.

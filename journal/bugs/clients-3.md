# CLIENTS-3: The stream and OPC UA show a dead turbine at its last power

**State:** fixed

**Found by:** an independent test of the clients and connectors, on real processes.

**Showed:** 20 s after its PLC died, a turbine had 0 W in the status, and 262 kW in the stream and in OPC UA.

**Cause:** The stream's column took the raw reading.

**Fix:** It shows what the status and Modbus do.

**Test:** `TheShownPower.IsZeroEverywhereForATurbineThatStoppedWithABadReading`.

**Cost:** none

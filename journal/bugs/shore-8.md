# SHORE-8: One missing interface aborts the whole plant

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** A map named its PLC as `fe80::5%plc0`. When that interface was removed, the plant's process aborted, and then refused the map.

**Cause:** src/turbine/drivers/modbus_connection.cpp asserted at each connection that the address parsed, and parsing looks the interface up.

**Fix:** A map's address is judged by its spelling alone. A missing interface is a connection that failed.

**Test:** `ModbusConnection.TakesAMissingInterfaceForADeviceThatIsDown`.

**Cost:** none

# CLIENTS-1: One subscriber's full queue keeps old OPC UA values Good for every client

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** With no gateway, 20 s after a saved stop, another client read Run = true and 500 kW as Good. With one turbine silent, a parked one read 1.2 rad/s, 37 s old. By M5 old data is Bad.

**Cause:** node-opcua throws when a queue overflows on a status other than Good. The fallback in opcua/connections.js throws again, which ends the loops in opcua/address-space.js.

**Fix:** The bridge sets the overflow bit itself, on a value of any status. No error in one client's item, or in the fallback, leaves that item.

**Test:** "turns every value Bad, though a subscriber's queue is full", in opcua/test/surroundings.test.js.

**Cost:** none

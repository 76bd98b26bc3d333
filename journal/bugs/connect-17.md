# CONNECT-17: OPC UA refuses its own registered node ids in a Call and in a subscription

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** Read and Write took the ids from RegisterNodes. `Farm/Stop` and CreateMonitoredItems got `BadNodeIdUnknown`, and the farm ran on. That breaks OPC 10000-4.

**Cause:** node-opcua gives aliases for registered nodes, and resolves them in only some services.

**Fix:** RegisterNodes returns the plain ids.

**Test:** "takes the ids of registered nodes" in `opcua/test/surroundings.test.js`.

**Cost:** none

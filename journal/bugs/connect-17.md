# CONNECT-17: OPC UA refuses its own registered node ids in a Call and in a subscription

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** Read and Write took the ids from RegisterNodes. `Farm/Stop` and CreateMonitoredItems got `BadNodeIdUnknown`, and the farm ran on. That breaks OPC 10000-4.

**Cause:** Not traced. Presumably node-opcua resolves them for only some services. `callAtOnce` in opcua/server.js does not.

**Fix:** None yet. To try: have RegisterNodes return the plain ids.

**Test:** `tests/open_bugs/clients/opcua_refuses_a_stop_by_registered_node_ids.py`.

**Cost:** none

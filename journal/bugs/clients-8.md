# CLIENTS-8: A proxy's error in JSON keeps a stop from the sound gateway

**State:** open, not reached

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** With one gateway dead behind a proxy that answers with an RFC 9457 problem, `tidal set --stop` failed and the turbine ran on. By T9 a proxy's error does not pass for a gateway's answer.

**Cause:** src/client/gateway_route.cpp takes any problem document for a gateway's, as does opcua/gateways.js.

**Fix:** None yet. To try: mark a gateway's answers with a header, and let reads pass over every 5xx.

**Test:** `tests/open_bugs/clients/a_proxys_json_error_blocks_a_stop.py`.

**Cost:** none

# CLIENTS-8: A proxy's error in JSON keeps a stop from the sound gateway

**State:** open, tried

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** With one gateway dead behind a proxy that answers with an RFC 9457 problem, `tidal set --stop` failed and the turbine ran on. By T9 a proxy's error does not pass for a gateway's answer.

**Cause:** src/client/gateway_route.cpp takes any problem document for a gateway's, as does opcua/gateways.js.

**Fix:** All three clients take a 5xx for silence unless it has `Vary: Origin`, which every release sends, or the turbines' results. The command line's reads also pass over 401, 403 and 429. See [the design](../reaching-a-sound-gateway.md). What remains: a proxy that adds `Vary: Origin` to its own errors still passes for a gateway when it answers a change.

**Test:** None yet. What remains was found by reading. For the rest: `test_a_proxy_whose_gateway_is_dead_is_passed_over` in `tests/system/surroundings_test.py`, `opcua/test/surroundings.test.js`, `console/test/informed.test.ts` and `console/test/reach.test.ts`.

**Cost:** Behind a proxy that drops `Vary`, a gateway's plain 503 reads as unknown.

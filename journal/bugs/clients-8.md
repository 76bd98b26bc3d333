# CLIENTS-8: A proxy's error in JSON keeps a stop from the sound gateway

**State:** fixed

**Found by:** an independent test of the command line, HTTP, Modbus and OPC UA.

**Showed:** With one gateway dead behind a proxy that answers with an RFC 9457 problem, `tidal set --stop` failed and the turbine ran on. By T9 a proxy's error does not pass for a gateway's answer.

**Cause:** The clients tried to tell a proxy's answer from a gateway's, and gave up at a refusal that passed for a gateway's. A proxy can look like one in every header, and may let reads through while it refuses changes.

**Fix:** Whether an order goes on no longer depends on who answered. In the command line, the console and the bridge, a stop, a lock or a limit goes to the next gateway after any answer but the turbines' results. For the export limit that is a 200, or the 409 of a newer order. A refusal stands once no gateway has done better. A gateway's problems now say `"from": "gateway"`, and a 503 without that leaves an order's outcome unknown. See [the design](../reaching-a-sound-gateway.md).

**Test:** `test_a_proxy_that_lets_only_reads_through_keeps_nothing_from_being_lowered` in `tests/system/surroundings_test.py`, "takes a limit to the next gateway after any answer that is not its result" in `opcua/test/orders.test.js`, and "stops it and lowers the export limit, whatever a proxy answers" in `console/test/reach.test.ts`.

**Cost:** An order that the caller may not give is refused, and audited, at every gateway. The console and the bridge take the plain 503 or 504 of a gateway of 3bddfc9d for silence.

# CONNECT-6: A restart at a lagging gateway gets 200, and the stop that it names stays latched

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** A gateway missed reports for 0.2 s as a stop latched. A restart that named that stop got 200, `not_stopped`. That breaks O8 and B10.

**Cause:** src/gateway/link/gateway.cpp decides from an old sample, even if the named cycle is later than that sample's.

**Fix:** None yet. To try: wait for a sample from after the named cycle, or answer unknown.

**Test:** `tests/open_bugs/record/restart_at_a_lagging_gateway_succeeds_and_leaves_the_stop.py`.

**Cost:** none

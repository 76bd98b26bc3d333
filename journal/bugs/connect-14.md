# CONNECT-14: A viewer's abandoned sessions keep operators out of OPC UA

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** A viewer left 50 sessions unclosed. 30 s after its process had died, an operator got `BadTooManySessions`, and could not stop a turbine there. The manual names no such limit.

**Cause:** opcua/server.js has one pool, with no share for each account.

**Fix:** None yet. To try: when the pool is full, end a session that has no channel.

**Test:** `tests/open_bugs/clients/a_viewers_abandoned_sessions_keep_operators_out_of_opcua.py`.

**Cost:** none

# CONNECT-14: A viewer's abandoned sessions keep operators out of OPC UA

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** A viewer left 50 sessions unclosed. 30 s after its process had died, an operator got `BadTooManySessions`, and could not stop a turbine there. The manual names no such limit.

**Cause:** opcua/server.js has one pool, with no share for each account.

**Fix:** A 51st login ends a session: one without a connection, or else a viewer's, and among those the quietest of the account with the most.

**Test:** "lets an operator in though a viewer has left every session open" in `opcua/test/surroundings.test.js`.

**Cost:** At 50 sessions, a connected client may lose its own.

# CONNECT-16: A 33rd Modbus connection replaces the newest, whose stop is lost

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** Two clients connected 10 ms apart, beside 31 connections that had been silent for 10 s. The first of the two was closed, and its turbine ran on. By M3 the quietest is replaced.

**Cause:** src/gateway/modbus/server.hpp ranks a connection that has yet to speak lowest.

**Fix:** None yet. To try: count a new connection's silence from when it was made.

**Test:** `tests/open_bugs/record/modbus_drops_the_newest_connection_and_keeps_the_quietest.py`.

**Cost:** none

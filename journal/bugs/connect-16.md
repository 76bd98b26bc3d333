# CONNECT-16: A 33rd Modbus connection replaces the newest, whose stop is lost

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** Two clients connected 10 ms apart, beside 31 connections that had been silent for 10 s. The first of the two was closed, and its turbine ran on. By M3 the quietest is replaced.

**Cause:** src/gateway/modbus/server.hpp ranks a connection that has yet to speak lowest.

**Fix:** Silence counts from the last request or the connection. Once half of the connections have never sent a request, the quietest of those goes.

**Test:** `ModbusServer.EvictsTheQuietestAndNotOneThatHasJustConnected`.

**Cost:** A flood of idle connections can close all but the 16 most active clients.

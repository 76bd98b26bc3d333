# CONNECT-6: A restart at a lagging gateway gets 200, and the stop that it names stays latched

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** A gateway missed reports for 0.2 s as a stop latched. A restart that named that stop got 200, `not_stopped`. That breaks O8 and B10.

**Cause:** src/gateway/link/gateway.cpp decided from a sample that was older than the call.

**Fix:** A restart [waits for a later report](../answers-from-later-reports.md) of each turbine that seems not to need it.

**Test:** `ALaggingGateway.SendsARestartThatNamesAStopWhichItHasNotSeen`.

**Cost:** The call takes up to 0.1 s longer, and up to 0.45 s just as a unit falls silent. The first version caused [ANSWERS-6](answers-6.md).

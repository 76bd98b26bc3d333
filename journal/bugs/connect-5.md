# CONNECT-5: An unlock at a lagging gateway gets 200, and the lock stays

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** A gateway lost its frames and its peer's calls for 0.2 s. An unlock of two turbines there got 200, and left a lock that its `known_stops` included. That breaks O8 and B10.

**Cause:** src/gateway/locks/routes.cpp answered `not_locked` from a view up to 0.4 s old.

**Fix:** An unlock [waits for a later report](../answers-from-later-reports.md).

**Test:** `ALaggingGateway.RemovesALockThatItHasNotSeen`.

**Cost:** The call takes up to 0.1 s longer, and up to 0.45 s just as a unit falls silent.

# CONNECT-5: An unlock at a lagging gateway gets 200, and the lock stays

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** A gateway lost its frames and its peer's calls for 0.2 s. An unlock of two turbines there got 200, and left a lock that its `known_stops` included. That breaks O8 and B10.

**Cause:** src/gateway/locks/routes.cpp answers `not_locked` from a view up to 0.4 s old.

**Fix:** None yet. To try: ask the unit whenever `known_stops` is ahead of the view.

**Test:** `tests/open_bugs/record/unlock_at_a_lagging_gateway_succeeds_and_leaves_the_lock.py`.

**Cost:** none

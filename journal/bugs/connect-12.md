# CONNECT-12: A gateway that knows it is apart hides an alarm that was taken off the shelf

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** One of three gateways lost its links to the others. Its logbook answered 503, but `tidal alarms` counted an active safe stop as shelved, though its unshelving was saved. That breaks A2.

**Cause:** src/gateway/monitoring/routes.cpp serves the list on purpose, but names no gap, so no client turns to another gateway.

**Fix:** None yet. To try: name the gap, and hide no alarm while shelvings may be missing.

**Test:** `tests/open_bugs/record/a_gateway_apart_hides_an_alarm_that_was_taken_off_the_shelf.py`.

**Cost:** none

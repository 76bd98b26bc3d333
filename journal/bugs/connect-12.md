# CONNECT-12: A gateway that knows it is apart hides an alarm that was taken off the shelf

**State:** fixed

**Found by:** an independent test of the clients and connectors.

**Showed:** One of three gateways lost its links to the others. Its logbook answered 503, but `tidal alarms` counted an active safe stop as shelved, though its unshelving was saved. That breaks A2.

**Cause:** The list was served on purpose, but named no gap and trusted its shelvings.

**Fix:** While a gateway may lack what the others saved over 3 s ago, shelved alarms count as current, and the list has `may_lack_entries_of`.

**Test:** `TheShelfOfThree.HidesNoAlarmAtAGatewayThatMayLackItsUnshelving`.

**Cost:** At such a gateway, shelving hides nothing until it is trusted.

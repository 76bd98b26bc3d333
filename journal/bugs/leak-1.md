# LEAK-1: A gateway remembers every recorded signal value for good

**State:** fixed

**Found by:** a look at a gateway's memory under load.

**Showed:** The heap grew with each cycle whose declared signals a turbine sent for a recording, until the gateway was restarted.

**Cause:** `EventExtractor` in src/gateway/monitoring/events.cpp notes each such cycle in `signals_seen_`, so as to store it once. It emptied its other two sets every minute, and never that one.

**Fix:** It empties all three.

**Test:** `EventExtraction.RemembersNoRecordedSignalsForMuchOverAMinute`.

**Cost:** none

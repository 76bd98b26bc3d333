# FARM-14: A shelving that has run out returns when cycles go back

**State:** fixed

**Showed:** After the plant lost its disk, a new safe stop was shelved, and not sent.

**Cause:** Whether a shelving had run out was worked out afresh from the cycle each time.

**Fix:** The first gateway to see it run out writes its end to the ledger. A shelving also ends if
the cycle is before its start, or a gateway sees the cycles go back. It is not tied to a generation,
because the stops that it sets aside often come with a cold start.

**Test:** `Alarms.AShelvingThatHasRunOutStaysSoWhenCyclesGoBack` and
`AlarmTable.AShelvingEndsForGoodOnceCyclesAreBeforeItsStartAndANewerOneOutlivesThat`.

**Cost:** An alarm event has one more element, which older builds ignore. If every gateway is down
while a shelving is in force, and cycles resume within its span, it goes on from there.

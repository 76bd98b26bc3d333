# FARM-14: A shelving that has run out returns when cycles go back

**State:** fixed

**Found by:** the audit.

**Showed:** After the plant lost its disk, a new safe stop was shelved, and not sent.

**Cause:** Whether a shelving had run out was worked out afresh from the cycle each time.

**Fix:** The first gateway to see it run out writes its end to the ledger. A shelving also ends if
the cycle is before its start, or a gateway sees the cycles go back. It is not tied to a generation,
because the stops that it sets aside often come with a cold start. A gateway that starts also ends
any whose time is over by its wall clock.

**Test:** `Alarms.AShelvingThatHasRunOutStaysSoWhenCyclesGoBack`,
`Alarms.AShelvingThatRanOutWhileEveryGatewayWasDownDoesNotResume` and
`AlarmTable.AShelvingEndsForGoodOnceCyclesAreBeforeItsStartAndANewerOneOutlivesThat`.

**Cost:** An alarm event has one more element, which older builds ignore. A gateway that starts with
its clock far ahead ends shelvings early. One that has not run out by the wall clock when every gateway
returns is [NEW-261](new-261.md).

**Attacked:** A shelving of one hour, a blackout of two, and lost disks: the next stop was shelved. The
rule for a gateway's start mends that.

# NEW-119: Clients stay with a gateway that hears the hosts but cannot send to them

**State:** fixed

**Found by:** a tester of a fix

**Showed:** With one gateway's frames to the hosts dropped, `tidal lock` never locked, and no OPC UA write was Good.

**Cause:** Clients choose by `unheard` in `/cycles` ([NEW-68](new-68.md), [NEW-94](new-94.md)), which said only what a gateway hears.

**Fix:** A replica that has left a request unanswered counts as unheard there until it answers one. While clients ask, the
gateway tries it with a request that cannot apply. `tidal lock` chooses again and repeats if a unit gave no answer.

**Test:** `AUnitThatOnlyReports.IsListedAsUnheardFromItsFirstSilenceUntilItAnswers`.

**Cost:** A gateway learns of such a cut only from an order, so the first one is still `unknown`, unless it is a lock or
is hedged. A drain teaches it nothing. A lock at a unit that does not answer takes twice as long to fail.

**Attacked:** Its script passes. After orders were sent while every host was down, both gateways listed every unit as unheard in
their first answer after the return, and none 0.1 s later.

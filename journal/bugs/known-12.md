# KNOWN-12: An undrain is answered 200, and the host then becomes drained

**State:** fixed

**Found by:** the audit.

**Showed:** A drain waited for another host. It went ahead after its engineer had undrained.

**Cause:** An undrain ordered nothing unless a drain was in force, and a drain named what it had
seen only when it was sent.

**Fix:** Each unit decides every undrain. A drain keeps the first decision that it saw, so any later
one supersedes it, at whichever gateway it waits.

**Test:** `ADrain.ThatWaitsIsEndedByAnUndrainAtAnyGateway`.

**Cost:** An undrain also supersedes a waiting drain of another host that shares a unit. That drain
is refused, and says so.

**Attacked:** A drain waited in the socket of a frozen gateway, and took effect after an undrain at
the other. A drain, an undrain or a reconfiguration that has waited through a hang is now refused,
as an order is, and an undrain sends nothing once its time is over:
`TheApi.GivesNoMaintenanceOrderThatWaitedThroughAHangOfTheGateway` and
`ARepeatedDrain.IsNotEndedByAnUndrainThatHasOutlivedItsTime`.

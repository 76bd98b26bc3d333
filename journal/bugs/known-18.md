# KNOWN-18: A spare is taken from the wrong zone, and the loss of one zone then stops turbines

**State:** fixed

**Showed:** Each zone has an idle spare. A host of zone 1 gets zone 0's. Zone 0 then fails, and 6 of 12 turbines latch a stop.

**Cause:** The spares' monitors and the units both went by the order of the config.

**Fix:** Both put last any spare that shares a zone with one of the unit's other two replicas. Such a spare is still taken if
there is no other, since the loss of that zone would stop the turbine without it too.

**Test:** `Spares.OneIsTakenFromAZoneThatTheUnitDoesNotUse`.

**Cost:** If the spare of the right zone is busy or dead, the next one waits 0.4 s longer.

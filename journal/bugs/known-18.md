# KNOWN-18: A spare is taken from the wrong zone, and the loss of one zone then stops turbines

**State:** fixed

**Found by:** the audit.

**Showed:** Each zone has an idle spare. A host of zone 1 gets zone 0's. Zone 0 then fails, and 6 of 12 turbines latch a stop.

**Cause:** The spares' monitors and the units both went by the order of the config.

**Fix:** Both put last a spare that shares a zone with the other replicas of the dead host's units. Such a spare is still taken if
there is no other, since the loss of that zone would stop the turbine without it too.

**Test:** `Spares.OneIsTakenFromAZoneThatTheUnitDoesNotUse`.

**Cost:** If the spare of the right zone is busy or dead, the next one waits 0.4 s longer.

**Attacked:** With four zones, each unit had its own order of spares. One dead host then used up two or three, and the next got none.
The monitors now rank the spares for the whole host, and a unit prefers the one in that host's zone
(`Spares.OneDeadHostUsesOneWhateverTheirZones`). If that zone has none, and disks are so slow that several spares have candidates
before the units can move, they may still divide the host.

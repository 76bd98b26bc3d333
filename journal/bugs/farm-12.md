# FARM-12: A turbine can sit in a latched safe stop with no alarm

**State:** fixed

**Found by:** the audit.

**Showed:** A plant came back with a disk from the time of an earlier stop. The turbine was latched
again, and no alarm named it.

**Cause:** A stop was raised only if its turbine and cycle had never been raised before.

**Fix:** A measured turbine that needs a restart, and whose stop has had no active alarm for 2 s,
raises a new occurrence. The 2 s allow for another gateway that saw the restart first.

**Test:** `Alarms.AStopThatComesBackFromAnOldDiskIsANewAlarm`.

**Cost:** none

**Attacked:** With three gateways, the stop came back while only one ran, which had been down for the restart.
It came back again after the cycles had gone back. Each time it was one new alarm, and was paged once.

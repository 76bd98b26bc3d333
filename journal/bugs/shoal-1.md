# SHOAL-1: A turbine that has leapt samples old cycles after losing its disk

**State:** fixed

**Found by:** an independent test of groups, before their release.

**Showed:** A unit had leapt by an hour. Its plant came back with an empty disk while its three controllers restarted with theirs, and another group's clock ran on. The turbine then sampled cycle 760 after cycle 360,470.

**Cause:** Only the turbine's disk had the unit's lead over its group's clock.

**Fix:** Each replica saves the lead with its reservation of cycles, and tells a turbine no time until both are on its disk. See [groups](../groups.md).

**Test:** `AGroupAfterALeap.GoesByTheReplicasDisksIfTheTurbineHasLostTheLead`.

**Cost:** none

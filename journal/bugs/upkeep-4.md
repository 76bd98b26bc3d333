# UPKEEP-4: New turbines move to a drained spare

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** An idle spare was drained, in format 13, and the site grew from 2 to 4 turbines. `tidal hosts` still called the spare "drained", and not "partly drained". A host then died, and the two new units moved to that spare. That breaks G3, and the manual's "Nothing gives a drained host a replica". It showed in 2 of 2 runs, and not when the drain followed the growth. No fix caused it, but that of [MOVES-4](moves-4.md) misses it.

**Cause:** A new unit starts with no drain, and `tidal grow` does not refuse a drained spare. `count_drain` in src/gateway/monitoring/snapshot.cpp calls an unused host drained if any one unit has its drain.

**Fix:** A stage that adds turbines is refused while a spare is drained. A spare whose drain some unit lacks is shown as partly drained.

**Test:** The trial `no_turbine_is_added_beside_a_drained_spare`, and `ADrainOfAnUnusedHost.ShowsAsPartialIfAUnitLacksIt`.

**Cost:** A growth waits for the spare's undrain.

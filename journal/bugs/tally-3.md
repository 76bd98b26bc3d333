# TALLY-3: With units an hour apart, the trail gives an audited order an unknown author

**State:** open, tried

**Found by:** an independent test of the clients' record, with old and empty disks.

**Showed:** One unit's cycles were an hour ahead, as in [TALLY-2](tally-2.md). One order stopped all four turbines, and was in the trail as saved. A gateway was then restarted in good order. It added `stop.found` by `(unknown)` for that turbine, and said that no gateway had an entry for the stop. That breaks C5. It showed in four runs of four. Under random faults, a `limit.found` was likewise written for a limit whose entry was in the trail, while the units were apart.

**Cause:** `audit_result_of` in src/gateway/orders/routes.cpp gives an entry the lowest start cycle of its turbines. `UnloggedStops::take_page` in src/gateway/store/unlogged_stops.cpp compares that with each unit's own stop, and takes the entry for too old, though its `stop_cycles` names that very stop. `UnloggedLimits::settles` compares cycles of different units too.

**Fix:** The search compares a stop with the entry's cycle for that very turbine, from `stop_cycles`. Where an entry has no cycle of that unit's own, as for a limit of several turbines, it allows for the unit's lead over the one that is furthest behind. What remains comes from this fix, and needs a lost entry as well. At a unit that is ahead, an order of several turbines from within its lead can be taken for the author of an equal limit that has no entry. To try: give each entry the start cycle of each turbine.

**Test:** `AStoppedTurbine.ThatIsAnHourAheadOfTheOthersGetsAnEntryOnlyIfTheTrailLacksItsStop` and `ALimitedTurbine.ThatIsAnHourAheadOfTheOthersGetsNoEntryForALimitThatTheTrailHas`. `ALimitedTurbine.DISABLED_ThatIsAnHourAheadGetsAnEntryIfTheTrailLacksItsLimit` shows the rest.

**Cost:** none

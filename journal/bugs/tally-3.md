# TALLY-3: With units an hour apart, the trail gives an audited order an unknown author

**State:** fixed

**Found by:** an independent test of the clients' record, with old and empty disks.

**Showed:** One unit's cycles were an hour ahead, as in [TALLY-2](tally-2.md). One order stopped all four turbines, and was in the trail as saved. A gateway was then restarted in good order. It added `stop.found` by `(unknown)` for that turbine, and said that no gateway had an entry for the stop. That breaks C5. It showed in four runs of four. Under random faults, a `limit.found` was likewise written for a limit whose entry was in the trail, while the units were apart.

**Cause:** `audit_result_of` in src/gateway/orders/routes.cpp gives an entry the lowest start cycle of its turbines. `UnloggedStops::take_page` in src/gateway/store/unlogged_stops.cpp compares that with each unit's own stop, and takes the entry for too old, though its `stop_cycles` names that very stop. `UnloggedLimits::settles` compares cycles of different units too.

**Fix:** Each entry has the generation and revision that it became at each turbine, and the search compares only those. See [the journal](../matching-by-identity.md). A first fix allowed for each unit's lead over the others, and so took an old order for the author of a limit that had no entry.

**Test:** `TheSearchForAuthors.FindsAStopOrLimitIfAndOnlyIfItsEntryWasLost`, `AStoppedTurbine.ThatIsAnHourAheadOfTheOthersGetsAnEntryOnlyIfTheTrailLacksItsStop` and `ALimitedTurbine.ThatIsAnHourAheadGetsAnEntryIfTheTrailLacksItsLimit`.

**Cost:** An entry grows by about 15 bytes for each turbine that it names.

# TALLY-2: A unit that leaps an hour alone has its stops misdated, and no recent events

**State:** fixed

**Found by:** an independent test of the clients' record, with old and empty disks.

**Showed:** The plant came back with an empty disk, and two replicas of one turbine had restarted meanwhile. That unit's cycles leapt by an hour, and the other three's did not. Nothing was lost, and no alarm said so. Its stop was then dated 3,593 s in the future. Its history of the last ten minutes had no stop, restart or setpoint, though all three had happened. If most units leap, the stops of the others are dated an hour in the past. Later events are misdated too, since the units stay apart. That breaks S6 and A5. It showed in two runs of two, and under random faults with an old plant disk. [LISTED-15](listed-15.md) has units that stay apart after a partial power cut, but neither this way to it nor the wrong dates.

**Cause:** `first_unused_cycle` in src/core/unit/base_search.cpp lets each unit decide alone whether to leap. `History::write` in src/gateway/monitoring/history.cpp dates every turbine's cycles with `Timeline::of`, which knows only the array's one cycle, and calls the result dated.

**Fix:** A unit whose cycle is over 2 s from the array's has its stops and events dated by its own cycles, back to its last leap. An earlier one has no date, and stands where it was first seen. Such a unit's cold start no longer counts as the array's. That units stay apart is [LISTED-15](listed-15.md).

**Test:** `UnitsAnHourApart.*` and `TheHistory.DatesTheStopsOfAUnitThatIsApartOnlyBackToItsLeap`.

**Cost:** A stop from before such a unit's leap has no date at a gateway that first hears of it afterwards. Dates that were recorded wrongly stay.

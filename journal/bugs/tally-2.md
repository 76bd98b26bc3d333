# TALLY-2: Some units leap an hour alone, and stops and events are then misdated

**State:** fixed

**Found by:** an independent test of the clients' record, with power cuts and restarts.

**Showed:** After a power cut of the whole site, one of four hosts was five seconds late, and another was restarted meanwhile. No disk was lost. The cycles of the four units on both hosts leapt a second hour, and those of the other four did not. Two stops were then dated an hour in the past. The last ten minutes of four turbines' history lacked a limit that had just been saved. Later events are misdated too, since the units stay apart, and no alarm says so. That breaks S6 and A5. It showed in four runs of four.

It also takes no power cut: if the plant comes back with an old or empty disk while two replicas of a unit restart, that unit leaps alone, and its stops are dated an hour in the future. That showed in about a third of the runs under random faults. [LISTED-15](listed-15.md) has units that stay apart after a partial power cut, but neither these ways to it nor the wrong dates.

**Cause:** Each unit decides alone whether to leap, in `first_unused_cycle` in src/core/unit/base_search.cpp, and a replica that restarts before its unit's cold start finds the resumption that it has just reserved. `History::write` in src/gateway/monitoring/history.cpp dates every turbine's cycles with `Timeline::of`, which knows only the array's one cycle, and calls the result dated.

**Fix:** A unit whose cycle is over 2 s from the array's has its stops and events dated by its own cycles, back to its last leap. An earlier one has no date, and stands where it was first seen. Such a unit's cold start no longer counts as the array's. The leap itself stays, since without it a cycle could be used twice. That units stay apart is [LISTED-15](listed-15.md).

**Test:** `UnitsAnHourApart.*` and `TheHistory.DatesTheStopsOfAUnitThatIsApartOnlyBackToItsLeap`.

**Cost:** A stop from before such a unit's leap has no date at a gateway that first hears of it afterwards. Dates that were recorded wrongly stay.

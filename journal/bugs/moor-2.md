# MOOR-2: A blackout that brings units together again misdates their last stops by an hour

**State:** fixed

**Found by:** an independent test of the fix of [TALLY-2](tally-2.md), with a second power cut.

**Showed:** Four of eight units were an hour behind the array's cycle, as in TALLY-2. All hosts then lost power, so every turbine latched a stop, and the plant ended on its UPS's warning. The gateways stayed up. On their return, all units leapt to the same cycle. The stops of those four were dated 3,600 s before they latched, where the date must be right or null (S6). It showed in three runs of three, and in none of two with units that had never been apart. No fix caused it: 55a7e42a does the same, in two runs of two. It is what remains of TALLY-2.

**Cause:** `EventExtractor::take` in src/gateway/monitoring/events.cpp asks only whether a unit is apart when its stop is first heard of. These no longer are, so `History::write` dates a cycle of their old count by the array's anchors. Nothing records that a unit was apart, or by how much.

**Fix:** History stores an anchor for each generation of each unit, and dates a stop only by one of its own unit. See [the journal](../matching-by-identity.md). A first fix kept those counts in memory, so a gateway that restarted in the blackout still misdated the stops.

**Test:** `TheHistory.DatesEveryStopRightlyOrNotAtAllThroughAnyBlackoutsAndRestarts`, `UnitsAnHourApartInABlackout.KeepTheDateOfAStopThoughTheGatewayHasRestarted` and `UnitsAnHourApartInABlackout.KeepTheDateOfAStopIfTheyReturnTogether`.

**Cost:** One row is written for each unit in each minute.

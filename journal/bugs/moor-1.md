# MOOR-1: The first units to return from a blackout lose the dates of their stops

**State:** fixed

**Found by:** an independent test of the fix of [TALLY-2](tally-2.md), with hosts that return at different times.

**Showed:** All six hosts lost power, so all eight turbines latched a stop, and the plant then ended on its UPS's warning. The gateways stayed up throughout. The plant and three hosts came back 4 s before the rest. All units leapt alike, and ended up in the same cycle. But the stops of the three that returned first had a null `utc_ms` for good, and stood in the history at the time of the return. The other five were dated rightly. The API allows null only where the gateway may have missed blackouts on both sides of a stop (S6), and this one missed nothing. No date is wrong. It showed in four runs of four. With all hosts back together, every stop was dated in three runs of three.

**Cause:** The fix of TALLY-2 caused it: 55a7e42a dates all eight, in four runs of four. The array's cycle is a median, which counts on from before the blackout for the units that are still silent. So `EventExtractor::take` in src/gateway/monitoring/events.cpp takes the first units back for ones that are apart. `Timeline::of(cycle, unit, now)` in timeline.cpp then gives no date to a cycle from before their leap, though the anchors that date it are there. `record_stop` never dates a stop later.

**Fix:** A gateway kept how each unit counted before its last leap. That dated a stop if the unit was apart, or had been. The stored anchors of [MOOR-2](moor-2.md) have replaced it.

**Test:** `UnitsAnHourApartInABlackout.KeepTheDateOfAStopIfOneReturnsAheadOfTheRest`.

**Cost:** none

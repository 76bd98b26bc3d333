# FARM-26: A clock that is wrong when a gateway starts misdates its earlier history

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway started a day ahead, and its clock was then corrected. An earlier stop stayed
a day early.

**Cause:** The downtime was measured once, by the wall clock at the start.

**Fix:** When the wall clock steps, the downtime is worked out again, and what was recorded since
the restart moves to fit. It stays as it was if the cycles confirmed it, or if it would be negative:
the clock was then just as wrong before.

**Test:** `TheHistory.IsDatedRightlyOnceAClockThatWasWrongSinceTheRestartIsCorrected`, and the test
after it.

**Cost:** A step rewrites the rows since the restart, on the thread that writes history. Only the
last downtime is revised. After a blackout no clock can tell whether the wall clock was wrong before
it too, and it is taken to have been right.

**Attacked:** A stop that latched while the gateway was down was dated rightly by its cycle, and the
correction then moved it by a day. Such rows now stay:
`TheHistory.DoesNotMoveAStopOfTheDowntimeWhenTheClockIsCorrected`.

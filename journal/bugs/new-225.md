# NEW-225: `tidal check` counts a command from before a stop among the three that release it

**State:** fixed

**Found by:** a campaign of fresh seeds.

**Showed:** Seed 1882815525295405 broke P4, though the turbine released its stop with the third majority in a row. A release with the second would have passed.

**Cause:** The turbine opened no cycle between its last command and the majority's return. So the last open cycle, which was before the stop, counted.

**Fix:** Only cycles from the stop's own on count.

**Test:** `RideThrough.CountsNoCommandFromBeforeTheStop`.

**Cost:** none

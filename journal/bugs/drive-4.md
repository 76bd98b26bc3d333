# DRIVE-4: `tidal check` reports false breaches after a change of the ratings

**State:** fixed

**Found by:** a trial of commissioning.

**Showed:** After a run at 500 kW and one at 450, `tidal check` said "P3 BROKEN x97445".

**Cause:** Both runs' records lay in one folder, and `run.json` described only the second. The timing and the signals had the same fault.

**Fix:** A machine that starts with other timing, ratings or signals first moves the old records and their `run.json` into `earlier-runs/N`.

**Test:** The trial `a_changed_rating_holds_or_says_why_not`.

**Cost:** Each such change keeps up to one cap of records until someone removes them.

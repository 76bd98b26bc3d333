# CONSOLE-11: A turbine whose cold start is blocked has no Stop on its page

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** With a unit's three stores emptied, there is no Stop button, and Shift+S silently does nothing. The page offers a start from "run, 500 kW". A stop must be sent, or its refusal shown (T5).

**Cause:** Not traced.

**Fix:** None yet. To try: keep Stop on that page, and show its outcome.

**Test:** `console/test/open-bugs/blocked-turbine-has-no-stop.ts`.

**Cost:** none

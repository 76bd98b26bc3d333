# CONSOLE-11: A turbine whose cold start is blocked has no Stop on its page

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** With a unit's three stores emptied, there is no Stop button, and Shift+S silently does nothing. The page offers a start from "run, 500 kW". A stop must be sent, or its refusal shown (T5).

**Cause:** The offer of a forced cold start replaced all of the page's controls.

**Fix:** Stop and its keys stay, and the outcome is shown. A blocked unit decides nothing, so that is refused or unknown.

**Test:** `console/test/reach.test.ts`.

**Cost:** none

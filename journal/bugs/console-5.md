# CONSOLE-5: The console rewrites a lock's reason to name another turbine

**State:** open, tried

**Found by:** an independent test of the console, in a browser.

**Showed:** "Divers (team 2) at turbine 7" was shown as "Divers (team 2) at turbine A08", under Your changes and in the trail. Typed text must be shown as typed.

**Cause:** `withNames` stops protecting typed text at the first closing bracket.

**Fix:** A lock's holder and reason are left alone up to the gateway's next clause, whatever brackets they hold. A reason that itself spells out such a clause, like "; turbine 3 refused: ", is still taken for one.

**Test:** None yet. What remains was found by reading. For the rest: `console/test/wording.test.ts`.

**Cost:** none

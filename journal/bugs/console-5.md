# CONSOLE-5: The console rewrites a lock's reason to name another turbine

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** "Divers (team 2) at turbine 7" was shown as "Divers (team 2) at turbine A08", under Your changes and in the trail. Typed text must be shown as typed.

**Cause:** `withNames` stops protecting typed text at the first closing bracket.

**Fix:** None yet. To try: keep typed text apart from the sentence around it.

**Test:** `console/test/open-bugs/rewritten-reason.ts`.

**Cost:** none

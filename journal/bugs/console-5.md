# CONSOLE-5: The console rewrites a lock's reason to name another turbine

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** "Divers (team 2) at turbine 7" was shown as "Divers (team 2) at turbine A08", under Your changes and in the trail. Typed text must be shown as typed.

**Cause:** `withNames` stops protecting typed text at the first closing bracket.

**Fix:** Nothing looks for the end of typed text any more, since that text can spell out whatever would mark it. A sentence about a lock's holder is shown as it is from the first place at which a holder could begin. In the trail, a key to the turbines' numbers follows if there are several. Elsewhere, all from the first bracket to the last is left alone.

**Test:** "puts names for a gateway's numbers, but never for those that a person typed" in `console/test/wording.test.ts`.

**Cost:** An entry of the trail that quotes a lock names only its first turbine in place.

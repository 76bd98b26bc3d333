# CONSOLE-6: The trail shows one successful restart twice, lastly as Unknown

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** One restart of ten turbines, of which one was locked, gave a Partial row and a newer one: "9 unknown: no safe stop is latched". By C5 the trail gives each request's outcome.

**Cause:** The console repeats a partly refused request at the other gateway, which finds no stop left. `withRepeatsFolded` in console/src/api/audit.ts folds only entries with equal outcomes.

**Fix:** Entries are folded by their request's id, and the row has the outcome that did the most.

**Test:** `console/test/texts.test.ts`.

**Cost:** none

# CONSOLE-12: The console's searches miss words that are on the screen

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** A search of the logbook for "A04" misses an entry about that turbine. One of the trail for "sent 2 times" misses the row that says so.

**Cause:** The logbook's search reads the stored entry, which has the turbine's number. The trail's runs before repeats are folded.

**Fix:** None yet. To try: search what is shown.

**Test:** `console/test/open-bugs/search-misses-a-name.ts`.

**Cost:** none

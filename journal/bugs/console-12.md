# CONSOLE-12: The console's searches miss words that are on the screen

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** A search of the logbook for "A04" misses an entry about that turbine. One of the trail for "sent 2 times" misses the row that says so.

**Cause:** The logbook's search reads the stored entry, which has the turbine's number. The trail's runs before repeats are folded.

**Fix:** A gateway also searches the name of an entry's turbine. The trail is folded before it is searched.

**Test:** `console/test/texts.test.ts`.

**Cost:** none

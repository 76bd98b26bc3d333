# CONSOLE-12: The console's searches miss words that are on the screen

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** A search of the logbook for "A04" misses an entry about that turbine. One of the trail for "sent 2 times" misses the row that says so.

**Cause:** Not traced. The searches seem to read the stored text, and not what is shown.

**Fix:** None yet. To try: search what is shown.

**Test:** None yet. There has been no time to write one.

**Cost:** none

# PROMPT-7: The word "off" cannot be read on a turbine in a safe stop

**State:** fixed

**Found by:** a look at screenshots of the console's marks.

**Showed:** It was dark grey on red, so an operator could not see that a restart would leave that turbine stopped.

**Cause:** The mark, which a fix of this round added, had the muted colour of all small text.

**Fix:** It has its cell's colour.

**Test:** "reads that a turbine in a safe stop is off too, as well as its name" in `console/test/slips.test.ts`.

**Cost:** none

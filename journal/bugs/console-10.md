# CONSOLE-10: Logging in to the console takes 16 s while the page's gateway hangs

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** No stop can be given meanwhile. docs/console.md says that the page turns to the next gateway.

**Cause:** A login waited 15 s for each gateway in turn, since hashing may be slow.

**Fix:** Its gateway is asked something quick meanwhile, and the next is tried after a second of silence.

**Test:** `console/test/reach.test.ts`.

**Cost:** none

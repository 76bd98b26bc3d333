# CONSOLE-10: Logging in to the console takes 16 s while the page's gateway hangs

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** No stop can be given meanwhile. docs/console.md says that the page turns to the next gateway.

**Cause:** Not traced.

**Fix:** None yet. To try: ask the other gateway within about three seconds.

**Test:** `console/test/open-bugs/login-at-a-hung-gateway.ts`.

**Cost:** none

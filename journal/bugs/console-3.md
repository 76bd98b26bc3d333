# CONSOLE-3: A lock from the console does not go to the other gateway

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** With the gateway in use paused, the page was live again within 2 s. The Lock dialog waited 10 s while the turbine generated, and ended with "unknown". No lock existed. docs/console.md says that an unanswered change goes to the next gateway.

**Cause:** Not traced.

**Fix:** None yet. To try: send a lock to the next gateway, as a stop is.

**Test:** `console/test/open-bugs/lock-at-a-hung-gateway.ts`.

**Cost:** none

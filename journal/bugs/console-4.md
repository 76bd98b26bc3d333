# CONSOLE-4: An export limit from the console is dropped, with no sign for 20 s

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** With the gateway in use paused, the dialog closed. For 20 s there was no notice and nothing under Your changes, and then "unknown". The limit was never set. docs/console.md says that an unanswered change goes to the next gateway.

**Cause:** Not traced.

**Fix:** None yet. To try: show it as pending, and set it through the other gateway.

**Test:** `console/test/open-bugs/export-limit-at-a-hung-gateway.ts`.

**Cost:** none

# PROMPT-6: A proxy's 401 or 429 keeps the console's lower export limit from the sound gateway

**State:** fixed

**Found by:** an independent test of the command line and the console, as a lead. It was then reproduced on the real programs.

**Showed:** With such an answer in JSON from the page's gateway, the limit was reported as refused, and no other gateway was asked. That breaks T9.

**Cause:** `callAny` went on only after 403, 404, 421 and 503.

**Fix:** As for [CLIENTS-8](clients-8.md).

**Test:** "stops it and lowers the export limit, whatever a proxy answers" in `console/test/reach.test.ts`.

**Cost:** none

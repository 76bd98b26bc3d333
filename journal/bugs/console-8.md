# CONSOLE-8: The console loses logbook text

**State:** open, not reached

**Found by:** an independent test of the console, in a browser.

**Showed:** A draft is gone after a look at another page. Words that are added while Write waits are cleared with "Written", and saved nowhere. Unsent text must stay.

**Cause:** The draft lives only in the form of console/src/pages/LogbookPage.tsx, which is reset as a whole.

**Fix:** None yet. To try: keep the draft across pages, and clear only what was sent.

**Test:** `console/test/open-bugs/lost-draft.ts`.

**Cost:** none

# CONSOLE-8: The console loses logbook text

**State:** fixed

**Found by:** an independent test of the console, in a browser.

**Showed:** A draft is gone after a look at another page. Words that are added while Write waits are cleared with "Written", and saved nowhere. Unsent text must stay.

**Cause:** The draft lives only in the form of console/src/pages/LogbookPage.tsx, which is reset as a whole.

**Fix:** The tab keeps a draft for each author, and clears only what was sent.

**Test:** `console/test/texts.test.ts`.

**Cost:** none

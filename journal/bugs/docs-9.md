# DOCS-9: The console reports a conflict that nobody caused

**State:** fixed

**Found by:** the audit.

**Showed:** An edit that began while the page changed gateway ended in a conflict.

**Cause:** The revision was unknown at the first keystroke, and was sent as 0.

**Fix:** An edit starts from the last value that was shown, or else from the first that is shown
after it began.

**Test:** "sees no conflict in an edit that began while the data was stale" in
`console/test/gateways.test.ts`.

**Cost:** none

**Attacked:** In a real browser an edit was begun a second after the page's gateway had been paused, and sent five seconds later.
It was saved, with no conflict.

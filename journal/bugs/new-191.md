# NEW-191: A repeat gives a saved logbook entry another date and place

**State:** fixed

**Found by:** the promise check.

**Showed:** The gateways restarted with their clocks an hour behind, and a program repeated an entry with its key at once. That
copy replaced the saved one, and was listed before an earlier entry.

**Cause:** Of two copies the lower stamp counts, and a starting gateway has only its wall clock for a stamp, as in
[NEW-168](new-168.md).

**Fix:** A gateway answers 503 to a writer until it has read its disk and has caught up with those that answer, as it did to a
reader.

**Test:** `TheLogbook.KeepsAnEntryAsItWasThoughAGatewayWhoseClockIsBehindGetsItsRepeatAtItsStart`, and its script in
`tests/bugs/cases.tsv`.

**Cost:** The site token can write in the logbook a moment later after a start. A gateway that has lost the entry, reaches no
other and has a clock that is behind can still give a repeat the earlier date.

# NEW-294: Among three gateways, a saved logbook entry gets another id, date and place when its unsaved first copy turns up

**State:** fixed

**Found by:** a tester of the clients.

**Showed:** One gateway took an entry alone, and died. The writer repeated it at another, where it was saved. When the first returned,
the entry got the id, date and place of that first copy. Its text stayed, and there was one entry. That breaks A7.

**Cause:** Of two copies the one with the lower stamp counts, and no entry says whether it was ever saved.

**Fix:** Once its copy is saved, a gateway fetches what the others have saved, and notes in the ledger which copy it shows. It answers `saved`
when that note is. A copy with such a note counts before any without. [NEW-313](new-313.md) is what is left.

**Test:** `TheLogbookOfThree.KeepsASavedRepeatThoughItsUnsavedFirstCopyTurnsUp`,
`TheLogbook.KeepsASavedRepeatThoughItsFirstCopyWasHeldUpByAOneWayCut`, and its script in `tests/bugs/cases.tsv`.

**Cost:** An entry waits for a second sync. A new kind of ledger entry, which the previous release passes on and ignores, so that one still shows
the first copy.

# NEW-294: Among three gateways, a saved logbook entry gets another id, date and place when its unsaved first copy turns up

**State:** open, not reached

**Found by:** a tester of the clients.

**Showed:** One gateway took an entry alone, and died. The writer repeated it at another, where it was saved. When the first returned,
the entry got the id, date and place of that first copy. Its text stayed, and there was one entry. That breaks A7.

**Cause:** Of two copies the one with the lower stamp counts, and no entry says whether it was ever saved.

**Fix:** None. Letting the later copy count would change a saved first one instead.

**Test:** `tests/bugs/promises/repro/saved_logbook_entry_changes_when_its_first_copy_arrives.py`, as an expected failure.

**Cost:** None.

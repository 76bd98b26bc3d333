# FIELD-8: A ledger behind a symbolic link has the wrong file synced

**State:** fixed

**Found by:** an independent test of surroundings that sites meet in the field.

**Showed:** With a database moved to another disk and its old `-wal` left behind, a token was `saved` though neither real log was synced. That breaks C2 and C5. Without that file, the ledger never opened.

**Cause:** The log's name was guessed from the link's. SQLite keeps it beside the target.

**Fix:** SQLite is asked for the name, and that folder is synced too. A damaged database is renamed at its target, so the link stays.

**Test:** `ALinkedLedger.SavesOnlyWhatIsSyncedBesideItsTarget` and `ALinkedLedger.StaysOnItsDiskWhenItIsSetAsideAsDamaged`. Neither first case still shows it.

**Cost:** One more sync of the folder when a database opens.

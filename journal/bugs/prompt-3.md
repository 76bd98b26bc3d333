# PROMPT-3: A password in Latin-1 gives a library's exception

**State:** fixed

**Found by:** an independent test of the command line and the console, as a lead. It was then reproduced on the real programs.

**Showed:** `tidal login` and `tidal account add` printed `[json.exception.type_error.316]`, and exited with 1.

**Cause:** Only the logbook and the webhook turned that exception into a message.

**Fix:** Logins, accounts, tokens and shelvings share their function, which asks for UTF-8 and exits with 2. A lock still goes through, with the bad bytes replaced.

**Test:** `test_text_in_latin_1_is_refused_as_such` in `tests/system/surroundings_test.py`.

**Cost:** none

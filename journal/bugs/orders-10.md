# ORDERS-10: After a lost answer, a saved change is reported as refused

**State:** fixed

**Showed:** `tidal unlock` said "refused", and `tidal account add` exited with 2, for changes that
had been made.

**Cause:** The second gateway refused the repeat of what the first had done.

**Fix:** That of [ORDERS-3](orders-3.md). The command says "unknown", and exits with 1.

**Test:** `AClient.DoesNotRepeatAChangeWhoseAnswerIsLostAndCallsItUnknown`.

**Cost:** None beyond that of ORDERS-3.

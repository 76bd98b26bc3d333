# ORDERS-10: After a lost answer, a saved change is reported as refused

**State:** fixed

**Found by:** the audit.

**Showed:** `tidal unlock` said "refused", and `tidal account add` exited with 2, for changes that
had been made.

**Cause:** The second gateway refused the repeat of what the first had done.

**Fix:** That of [ORDERS-3](orders-3.md). The command says "unknown", and exits with 1.

**Test:** `AClient.DoesNotRepeatAChangeWhoseAnswerIsLostAndCallsItUnknown`.

**Cost:** None beyond that of ORDERS-3.

**Attacked:** By reading every change that the client sends. A 503 moves it to the next gateway, and each
route answers so only before it acts. `tidal reform` may repeat its order, but judges by the unit's status.
Nothing was found. Drains, moves, format raises and alarm orders are still repeated, and were not tried.

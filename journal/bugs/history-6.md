# HISTORY-6: The repeat of a keyed order calls `unknown` what its first answer called `saved`

**State:** fixed

**Found by:** an independent test of clients' records under faults.

**Showed:** One unit of four was paused during a keyed limit for the farm. The answer was `saved` for three turbines, and `unknown` for the fourth. Some 3 s later, a repeat got 504 at both gateways, with `unknown` and `forgotten` for the three. By O2 a repeat gets the first answer for an hour. It showed in 3 runs of 3.

**Cause:** `Idempotency::keep_answer` in src/gateway/orders/idempotency.cpp keeps nothing if any turbine's outcome is unknown. So a repeat asks all units again, which have dropped their receipts by then.

**Fix:** Such an answer is kept in the ledger too. A repeat still asks the units, and takes from it each outcome that they can no longer tell. 3bddfc9d has this bug too.

**Test:** `IdempotencyKeys.KeepTheSettledPartOfAnAnswerWithAnUnknownOutcome`.

**Cost:** One more entry in the ledger for such an answer.

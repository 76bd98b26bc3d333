# NEW-34: One gateway's late restoration of a lock undoes its holder's saved unlock

**State:** open, not reached

**Showed:** In the promise check at 400 turbines, seed 20130. After a cold start both gateways restored a
lock. The holder unlocked as soon as the first had, and was told `saved` and `confirmed`. The second
request arrived 0.2 s later, and the lock was back for good.

**Cause:** `LockRestorer::restore` submits an ordinary lock, which holds under no condition and is sent
again until it expires.

**Fix:** None yet. A restoration should apply only if the unit's locks are still those that its gateway saw.

**Test:** `tests/bugs/promises/repro/late_restoration_undoes_an_unlock.sh`.

**Cost:** none

# NEW-201: A gateway that has missed an unlock, and cannot hear the unit, still lists the lock

**State:** open, tried

**Found by:** the promise check, when its records were read more strictly than the judge does.

**Showed:** In 14 of 38 runs, against L2. The turbine was `unheard` at that gateway, and the lock was listed with `confirmed: false`. It is not restored.

**Cause:** While a unit is not heard to decide, a gateway lists every lock that its ledger has open.

**Fix:** None is possible. That gateway has received exactly what it would have if nobody had unlocked, and then L1 demands that it list the lock.
To hide the lock of a diver is the worse mistake. The state and `confirmed` say that the list is not current.

**Test:** `tests/bugs/promises/repro/removed_lock_is_listed_by_a_gateway_that_hears_nobody.py`, as an expected failure.

**Cost:** none

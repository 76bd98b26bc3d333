# NEW-51: A gateway that starts with an empty disk can list a removed lock for a moment

**State:** open, not reached

**Showed:** In the promise check, seed 20310, against L2. A lock was removed, its unit cold-started, and a gateway
then started with an empty disk. For under 0.2 s it listed the lock, unconfirmed. The lock was not restored at the unit.

**Cause:** From reading only. The gateway takes the ledger in segments, so it has a lock's entry before that entry's ending.
Meanwhile `LockTable::locks_at` takes an entry of an earlier generation for a lock that the unit has lost.
The restorer waits until the gateway has caught up, and the listing does not.

**Fix:** None. To leave such entries out while it catches up would hide a lock that really is lost. The gateway
would have to take in all that it lacks at once, or say that it does not know the turbine's locks.

**Test:** `tests/bugs/promises/repro/removed_lock_is_listed_while_a_gateway_catches_up.py`, as an expected failure.
It has to catch that moment, and may miss it.

**Cost:** none

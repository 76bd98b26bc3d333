# CONNECT-13: A gateway apart lists a new lock with a removed lock's reason and date

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** With the gateways' link cut, one saw a turbine unlocked. It then listed the divers' new lock as "oil change", with the old date and no caveat. That breaks B10.

**Cause:** `LockTable::text_of` takes that holder's newest open text, whatever the unit has reported since.

**Fix:** None yet. To try: the fix of [CONNECT-4](connect-4.md).

**Test:** `tests/open_bugs/record/a_gateway_apart_lists_a_new_lock_with_an_ended_locks_reason.py`.

**Cost:** none

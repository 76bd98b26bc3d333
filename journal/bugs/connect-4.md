# CONNECT-4: An unlock erases the reason and date of a lock that is decided after it

**State:** open, not reached

**Found by:** an independent test of the clients and connectors.

**Showed:** A holder's new lock was delayed by 0.1 s, while her old one was removed at the other gateway. The new lock and its record were saved, but both gateways listed it with no reason or date. That breaks B12.

**Cause:** src/gateway/locks/routes.cpp ends every text of that holder, also that of a lock still on its way.

**Fix:** None yet. To try: tie each text to the unit's revision of its lock.

**Test:** `tests/open_bugs/record/an_earlier_unlock_erases_a_later_locks_reason.py`.

**Cost:** none

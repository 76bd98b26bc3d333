# NEW-348: A lock that was taken at an older gateway, and removed at a newer one that was cut off from it, returns at the next cold start

**State:** open, tried

**Found by:** the fix of [NEW-344](new-344.md), of which it is left.

**Showed:** In an upgrade, the gateways' link was cut across a lock and its unlock. After a later power cut the turbine was locked, and stayed stopped.
That breaks L2, on the safe side. Another unlock ends the entry.

**Cause:** The previous release writes one entry, before it sends the lock, and no outcome. The unlock did not know of that entry, so it stays open.

**Fix:** None. The fix of NEW-344 keeps the entry from being restored only until the next cold start. To end it could lose a real lock, as in
[NEW-303](new-303.md). Say that the older gateway hung after its entry, and that the lock which was removed had gone through a third, which then lost its disk.
The older one wakes and saves its lock, the power is cut, and the unit returns with disks from just before. Every ledger and disk is as in the case above, but a diver relies on that lock.

**Test:** `tests/bugs/promises/repro/removed_lock_of_the_previous_release_returns_after_a_power_cut.py`, as an expected failure.

**Cost:** None.

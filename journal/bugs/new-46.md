# NEW-46: A removed lock returns if the record of its unlock is lost, and the unit's lineage does not reach back to it

**State:** open, not reached

**Showed:** A lock was removed while one gateway was down. The unit then had three cold starts, each followed
by a lock. The other gateway lost its disk, and the first came back and locked the turbine again. It stays
stopped until a second unlock. This is what is left of [NEW-2](new-2.md).

**Cause:** The lineage has three generations, and nothing of format 10. In doubt a lock is restored. By
reading, a lock from format 10 returns likewise with no such cold starts, and one that is sent ahead of a cold
start in format 10 does not wait for a lineage at all.

**Fix:** None. A proposal has no room for a longer lineage.

**Test:** `tests/bugs/promises/repro/removed_lock_returns_once_the_lineage_has_dropped_it.py`, as an expected
failure.

**Cost:** none

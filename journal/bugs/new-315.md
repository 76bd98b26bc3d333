# NEW-315: A removed lock returns from a gateway that missed its outcome, if the other loses its disk in a power cut

**State:** open, not reached

**Found by:** the promise check.

**Showed:** One gateway hung in the middle of a lock at the other. The lock and its unlock were saved, and a power cut took the other's disk. The turbine was
locked and stopped again. That breaks L2, on the safe side, and is left of [NEW-2](new-2.md). It may also be why that bug's trial broke once, with seed 91201.

**Cause:** That gateway has only the lock's first entry, which names no revision. So the unit's lineage cannot show that the lock was taken and removed.

**Fix:** None. Such an entry may also be the only copy of a lock that old disks have lost, as in [NEW-303](new-303.md).

**Test:** `tests/bugs/promises/repro/removed_lock_returns_from_a_gateway_that_missed_its_outcome.py`, as an expected failure.

**Cost:** None.

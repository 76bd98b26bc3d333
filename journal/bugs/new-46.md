# NEW-46: A removed lock returns if the record of its unlock is lost, and the unit's lineage does not reach back to it

**State:** open, tried

**Found by:** review

**Showed:** A lock was removed while one gateway was down. The unit then had three cold starts, each followed
by a lock. The other gateway lost its disk, and the first came back and locked the turbine again. It stays
stopped until a second unlock. This is what is left of [NEW-2](new-2.md).

**Cause:** The lineage has three generations, and nothing of format 10. In doubt a lock is restored.

**Fix:** In part. The three used to count from the generation that first took the lock, and a restored lock was in no lineage at all. A gateway
now records each later generation that takes any lock while it holds this one, once its entry is 5 s old. So they count from the last that the gateway saw.

No gateway can fix the rest. In both of these histories, Olga locks, gateway 1 goes down, the unit has three cold starts with a lock and
an unlock of Otto's after each, and gateway 0 then loses its disk:

1. Olga unlocks before the first cold start, which is from the unit's own disks.
2. Olga is still at work. The first cold start is from disks older than her lock, at the turbine too, and two other changes make up the revisions.

Both leave the same state in the unit and the turbine, the same open entry at gateway 1, and nothing at gateway 0. In the second, that entry is the
one copy that P8 assumes, and must be restored. So it is restored in the first.

The unit would have to keep 8 bytes for every generation that has taken a lock since each gateway last caught up. That has no bound
while one is away, and a proposal has no room for a fourth.

**Test:** `tests/bugs/promises/repro/removed_lock_returns_once_the_lineage_has_dropped_it.py`, as an expected failure. For the part that is fixed,
`MaintenanceLocks.StayRemovedThoughTheyHadBeenRestoredAndTheUnlocksRecordIsLost`, `StayRemovedThoughTheyOutlastedTheLineageAndTheUnlocksRecordIsLost`
and `ThatHadBeenRestoredAreRestoredAgainToDisksFromBeforeThat`.

**Cost:** One more ledger row from each gateway for each such generation.

**Attacked:** Four real sites went through 69 power cuts in all, with random locks and unlocks, often with old disks at the units
and the plant, and often with one gateway emptied. No lock that its holder still held was lost, and none came back with a unit's
own disks. Beside that, an unlock before a lock's restoration was found to start the turbine (NEW-106).

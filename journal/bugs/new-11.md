# NEW-11: A removed lock returns with a gateway that was away, if the unit cold-starts again before they meet

**State:** open, tried

**Showed:** A lock was taken while one gateway was down. After a power cut only that gateway came
back, and the holder unlocked through it. When the other returned, it locked the running turbine.

**Cause:** An unlock on record ended only the entries of its own generation.

**Fix:** An unlock in the unit's current generation also ends that holder's entries from any other,
since those came before it.

**Remains:** The order of the lock and the unlock then cannot be told, and the turbine is locked
again, though no disk was lost
(`tests/bugs/promises/repro/removed_lock_returns_after_a_second_cold_start.py`).

**Test:** `MaintenanceLocks.StayRemovedThoughTheirOnlyEntryWasAwayAndIsFromAnEarlierGeneration`.

**Cost:** none

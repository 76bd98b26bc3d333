# NEW-BREAKORDERS-3: A removed lock returns with a gateway that was away

**State:** fixed

**Showed:** A lock was taken while one gateway was down. After a power cut only that gateway came
back, and the holder unlocked through it. When the other returned, it locked the running turbine.

**Cause:** An unlock on record ended only the entries of its own generation.

**Fix:** An unlock in the unit's current generation also ends that holder's entries from any other,
since those came before it. If the unit cold-starts once more before the gateways meet, the order
cannot be told, and the lock still returns.

**Test:** `MaintenanceLocks.StayRemovedThoughTheirOnlyEntryWasAwayAndIsFromAnEarlierGeneration`.

**Cost:** none

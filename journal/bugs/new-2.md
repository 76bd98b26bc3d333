# NEW-2: A removed lock comes back after a power cut, if the one gateway that saw the unlock loses its disk

**State:** open, not reached

**Showed:** The promise check, with seed 9043, as a breach of L2. An unlock was saved while the gateways were apart. The power was cut,
and that gateway lost its disk. The replicas and the turbine kept theirs, with the unlock. The other gateway locked the turbine again,
and it stayed stopped until a second unlock. This came with the fix of [CORE-2](core-2.md): at e275f5e0 the lock stays removed.

**Cause:** A gateway restores every open entry that a unit of another generation lacks. It cannot tell a unit that started from older
disks from one whose disks hold a later unlock.

**Fix:** None yet. The unit would have to show that its state descends from the revision that took the lock.

**Test:** `tests/bugs/promises/repro/removed_lock_returns_after_one_gateways_disk_is_lost.sh`, as an expected failure.

**Cost:** none

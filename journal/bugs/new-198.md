# NEW-198: After a power cut, a gateway that missed an unlock lists the lock for a moment

**State:** fixed

**Found by:** the promise check, with seed 60156.

**Showed:** With every disk kept, that gateway heard the unit decide and listed the removed lock for up to 32 ms, in 5 power cuts of 30.

**Cause:** An entry of another generation counted as lost at once, but the lineage that shows its removal was read only once a turn.

**Fix:** The test for a lost lock reads it too.

**Test:** `MaintenanceLocks.AreNotListedForAMomentIfTheLineageShowsThatTheyWereRemoved`, and
`tests/bugs/promises/repro/removed_lock_is_listed_for_a_moment_after_a_power_cut.py`.

**Cost:** None.

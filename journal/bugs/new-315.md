# NEW-315: A removed lock returns from a gateway that missed its outcome, if the other loses its disk in a power cut

**State:** open, tried

**Found by:** the promise check.

**Showed:** One gateway hung in the middle of a lock at the other. The lock and its unlock were saved, and a power cut took the other's disk. The turbine was
locked and stopped again. That breaks L2, on the safe side, and is left of [NEW-2](new-2.md). It may also be why that bug's trial broke once, with seed 91201.

**Cause:** That gateway has only the lock's first entry, which names no revision. So the unit's lineage cannot show that the lock was taken and removed.

**Fix:** One was built and taken out. The first entry named the unit's next revision, and was ended if the lineage showed a lock from there on and its holder was gone.
The script then passed, but a saved lock was lost in the second of these histories. In both, gateway 1 hangs with the first entry of Olga's lock, and gateway 0 loses its disk:

1. Her lock is revision 2, and her unlock revision 3. The unit starts from its own disks.
2. Otto's lock and unlock overtake hers, as revisions 2 and 3. Hers is saved as revision 4, and the unit and its turbine start from disks with revision 3.

Both give the same reports and the same ledger, and in the second that entry is the one copy that P8 assumes. So no gateway can tell them apart by what it has now.
The unit's receipts can, but only until 32 more changes have replaced them. And the request's id and expiry, which a receipt covers, would have to be fixed before the entry,
though a lock must outlast a hang ([NEW-303](new-303.md)) and is issued again when it expires. That was not built.

**Test:** `tests/bugs/promises/repro/removed_lock_returns_from_a_gateway_that_missed_its_outcome.py`, as an expected failure.
For the second history, `MaintenanceLocks.AreRestoredFromTheirFirstEntryThoughAnotherCameAndWentAheadOfThem`.

**Cost:** None.

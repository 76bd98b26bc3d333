# NEW-2: A removed lock comes back after a power cut, if the one gateway that saw the unlock loses its disk

**State:** fixed

**Found by:** the promise check.

**Showed:** The promise check, with seed 9043, as a breach of L2. An unlock was saved while the gateways were apart. The power was cut,
and that gateway lost its disk. The replicas and the turbine kept theirs, with the unlock. The other gateway locked the turbine again,
and it stayed stopped until a second unlock. This came with the fix of [CORE-2](core-2.md): at e275f5e0 the lock stays removed.

**Cause:** A gateway restores every open entry that a unit of another generation lacks. It cannot tell a unit that started from older
disks from one whose disks hold a later unlock.

**Fix:** The unit's state keeps a lineage: the revision of the last lock in each of the last three
generations that took one. A unit that descends from an entry's lock, and lacks its holder, has had the
unlock, so the entry is ended. The holder may have locked again unrecorded, so a gateway that sees the
unit take any later lock opens another entry. A displaced holder clears the lineage. In any doubt the lock is restored.

**Test:** `MaintenanceLocks.StayRemovedThoughTheOnlyGatewayThatSawTheUnlockLostItsDisk`,
`AreRestoredToDisksFromBetweenAnUnlockAndTheNextLock`, `Interlock.ShowsWhichLocksOfItsLastGenerationsItDescendsFrom`,
`DoesNotPassADisplacedHolderOffAsOneWhoHasUnlocked`.

**Cost:** Format 11: 1 to 25 bytes in each proposal, report, answer and store. A lock adds a ledger
row from each gateway for each other holder. The lineage cannot clear a
lock that was taken in format 10, or before three later generations that each took a lock. If the
gateway's record of the unlock is lost too, such a lock is still restored: [NEW-46](new-46.md).

**Attacked:** For a lock that was never unlocked and is not restored. Two ways were found and fixed:
displacement with a restart ([NEW-38](new-38.md)), and an unknown outcome with old disks ([NEW-39](new-39.md)).
By reading, reused revisions do no harm, as each is paired with its generation's id. Three gateways were not run.

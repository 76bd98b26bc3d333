# NEW-39: A lock of unknown outcome is taken for the holder's earlier one, and is not restored

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** In the gateway's rig. A holder locked, unlocked and locked again, and the gateway died before
it recorded the outcome. The unit cold-started from disks with the first lock, and then from disks with
the unlock. The other gateway ended the second lock's entry. This came with the fix of [NEW-2](new-2.md).

**Cause:** An entry without an outcome took its place in the lineage from any state that had the holder.

**Fix:** It does so only in the generation in which it was asked for.

**Test:** `MaintenanceLocks.WithoutAnOutcomeAreNotTakenForAnEarlierLockThatOldDisksShow`.

**Cost:** After a cold start the lineage cannot end such an entry, so in doubt it is restored.

**Attacked:** With real processes, both gateways were killed before they had the outcome of a holder's second lock, and the unit
then started from disks with the first lock, and from disks with the unlock. The lock was in force after both.

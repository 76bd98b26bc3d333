# NEW-11: A removed lock returns with a gateway that was away

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** A lock was taken while one gateway was down. After a power cut only that gateway came
back, and the holder unlocked through it. When the other returned, it locked the running turbine.

**Cause:** An unlock on record ended only the entries of its own generation.

**Fix:** An unlock in the unit's current generation also ends that holder's entries from any other,
since those came before it. That was not enough if the unit cold-started again before the gateways
met. The unit's lineage now shows the unlock ([NEW-2](new-2.md)). As that is short, a saved unlock
also records the revisions at which its gateway knew the lock, which ends those entries everywhere.

**Test:** `MaintenanceLocks.StayRemovedThoughTheirOnlyEntryWasAwayAndIsFromAnEarlierGeneration`,
`StayRemovedThoughTheUnitColdStartsAgainBeforeTheGatewaysMeet`,
`StayRemovedThoughTheUnitsLineageHasDroppedThemBeforeTheGatewaysMeet`.

**Cost:** One more ledger row for each unlock.

**Attacked:** By reading: an unlock records only revisions that its gateway knew before it was sent, so it
ends no later lock. A removed lock still returns if it had been restored: [NEW-41](new-41.md).

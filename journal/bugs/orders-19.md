# ORDERS-19: A lock whose removal was saved comes back

**State:** fixed

**Found by:** the audit.

**Showed:** Lock and unlock went through different gateways while those were apart. A later forced
cold start locked the turbine again.

**Cause:** An unlock ended only the entries that its gateway knew, and nothing ended the rest.

**Fix:** An unlock records its generation and revision, which ends the holder's earlier entries of
that generation wherever they are. A gateway also ends an entry when it sees the unit drop the lock
within one generation. If a cold start lies between lock and unlock, and the lock's gateway sees
neither, nobody can order the two, and the lock is restored.

**Test:** `MaintenanceLocks.StayRemovedThoughTheGatewaysWereApartAndOneNeverSawIt` and
`StayRemovedThoughTheUnlockWasNeverAnswered`.

**Cost:** One more ledger row for each unlock.

**Attacked:** With real processes, a lock and its unlock went through different gateways that were apart, followed by a forced
cold start and later by older disks. The lock did not come back.

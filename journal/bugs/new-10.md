# NEW-10: Gateways that lost their disks confirm a cold start without a lock that they have just shown

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** Both gateways lost their disks, and went on showing a lock from the unit's reports. Later
the hosts and the plant came back with old disks. The gateways confirmed, and the turbine generated.

**Cause:** Only a request wrote a lock into the ledger. A copy that was lost was never made again.

**Fix:** A gateway opens an entry for a lock as soon as it sees one without (`gateway/locks/recorder.hpp`).
A first fix waited five seconds, and a cold start within those still lost the lock. It also records
the locks of a unit that awaits its confirmation, and those of a turbine whose unit is blocked. Old
disks may have brought such a holder back, so that entry makes room for a lost lock if it must.

**Test:** `MaintenanceLocks.ThatOneGatewayHasOnlyJustShownAreRestored`,
`ThatWereShownOnlyWhileAColdStartWaitedAreRestored`, `ThatOnlyTheTurbineOfABlockedUnitShowedAreRestored`,
`WhoseEntriesAreLostAreRecordedAgainFromTheUnit`.

**Cost:** Up to two ledger rows from each gateway for such a lock. A lock that only a lone replica
shows is recorded only if it was taken in format 11.

**Attacked:** With a lock whose entry an earlier unlock had ended, and with holders that no gateway had
seen arrive. Each was recorded, the first without its reason, which is fixed ([ORDERS-23](orders-23.md)).

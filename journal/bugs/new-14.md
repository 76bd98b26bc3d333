# NEW-14: A locked turbine starts from disks that are older than the raise to format 11

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** A site was upgraded and raised, and a turbine was locked. The hosts and the plant came
back with disks from before the upgrade, and the gateways were late. The turbine made 307 kW. This was
what was left of [CORE-12](core-12.md).

**Cause:** Such disks start the unit in format 10, whose state has no hold.

**Fix:** The cold start itself waits, blocked as `locks_unconfirmed`. A gateway that has every entry sends the
missing locks ahead and then confirms, so they are decided in the first cycle. The confirmation
carries that request too ([NEW-266](new-266.md)). A unit that hears a gateway of the older build does not wait, since that
would never confirm.

**Test:** `AMixedUnit.InFormat10ColdStartsOnlyOnceAGatewayHasConfirmedItsLocks`,
`MaintenanceLocks.AreSentAheadOfAColdStartInFormat10OnceEveryGatewayIsBack`.

**Cost:** In format 10 too, a cold start now waits for a report and an exchange between the gateways. While one
is away it needs `tidal force-cold-start`.

**Attacked:** With real processes, the script no longer shows it. It held with the lock at one gateway that came
late, and an unlock straight after the start was not undone by a repeated request. Under an export limit the unit
starts without its share, and then gets it. No unit waited for ever: not when one or both gateways came back
with the older build, nor after a rollback. In those the locked turbine may begin to start, as P8 says. Added turbines
were not tried. The status offered a force without a word about permits, and now has one. A force for another
reason skipped the wait: [NEW-42](new-42.md). Replicas that do not propose give their own reason as `replica_missing`.

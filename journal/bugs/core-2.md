# CORE-2, ORDERS-1, PROMISES-1: A lock is never restored after old disks

**State:** fixed

**Found by:** the audit.

**Showed:** The hosts and the plant came back with old disks. Both gateways had the lock on record,
sent nothing, and the turbine made 500 kW.

**Cause:** The gateway told a lost lock from a removed one by comparing cycles, which old disks take
back. That failed for disks over an hour old, for a turbine that anybody locked or unlocked
meanwhile, and for a lock taken before the gateway's first report.

**Fix:** An entry records the generation and revision at which its lock was saved. A unit that lacks
the lock in that same generation has removed it. In any other generation it has lost it, and the
gateway restores it for as long as the entry is open. Generations are only compared for equality
(`gateway/locks/lock_table.hpp`).

**Test:** `MaintenanceLocks.AreRestoredWhateverTheCyclesOfTheOldDisksAndOnlyThenConfirmed`,
`AreRestoredThoughAnotherHasLockedAndUnlockedSince` and `AreRestoredByGatewaysThatHaveRestartedToo`.

**Cost:** A lock writes three ledger rows where it wrote one. An open entry that a gateway cannot
place is restored: one of an unknown outcome at the next cold start, and one from an older build or
a backup within seconds. A gateway of the older build restores no lock that this build has recorded,
except ahead of a forced cold start.

**Attacked:** With empty disks at every replica and the plant, the lock was restored. Two other sequences failed, and are fixed: [NEW-10](new-10.md) and [3](new-11.md).

# NEW-48: A forced cold start brings a removed lock back, though the disks have the unlock

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** By reading, and then in a test. A lock was removed while one gateway was down. That gateway alone
came back and forced a cold start, and it sent the lock ahead.

**Cause:** What was sent ahead was every open entry that the best disk lacked, with no condition and no regard
for the [lineage](new-2.md).

**Fix:** Nothing is sent ahead to a disk in format 11. Its unit holds the turbine after the cold start, and a
lock that it has lost is restored like any other.

**Test:** `MaintenanceLocks.StayRemovedThoughAGatewayThatMissedTheUnlockForcesAColdStart`.

**Cost:** After a forced cold start from such a disk, a lost lock is back only once the gateways have met or
an engineer confirms. The turbine is held until then. To empty disks, and in format 10, locks are still sent
ahead without a condition.

**Attacked:** With real processes in format 11, a gateway that had missed an unlock came back alone and forced a cold start with
one host away. The turbine was held, and no lock came back when the gateways met.

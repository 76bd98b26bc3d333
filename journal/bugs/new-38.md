# NEW-38: A displaced lock is taken for unlocked if the gateways restart before there is room for it

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** In the gateway's rig. A lock was displaced from a unit with six holders. The gateways were
restarted, and meanwhile another holder unlocked. They ended the displaced lock's entry.

**Cause:** That the lock had gone from a full unit was noted only in memory. A unit with room that has
had a lock and lacks it looks as if it had had the unlock.

**Fix:** The note is a row in the ledger.

**Test:** `MaintenanceLocks.ThatWereDisplacedAreRestoredOnceThereIsRoomThoughTheGatewaysRestart`.

**Cost:** A ledger row for each such lock. It takes a gateway that has the lock's entry and sees the
unit while it is full. Only a seventh holder displaces anyone.

**Attacked:** With real processes, old disks with six holders had to take a seventh lock, and then both gateways were restarted
and a holder unlocked. The right locks were listed throughout, but the one that made room had been removed already, so a lock that
must come back was not displaced.

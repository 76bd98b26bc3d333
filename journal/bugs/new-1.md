# NEW-1: After old disks, a keyed start that is sent just before the cold start is saved under a lock

**State:** fixed

**Found by:** the promise check.

**Showed:** The promise check, with seed 9034. Both gateways had a lock that the unit's and the turbine's old disks lacked. A keyed
order to run was sent while the cold start was still blocked, and was answered `saved`. The turbine did not move, for it was held until
the lock was back. But P8 also says that the unit takes no start.

**Cause:** Only the gateway refuses starts at a unit that awaits its locks, and only once it has that unit's report. A start that is
already on its way is decided in the first cycles after the cold start.

**Fix:** A gateway sends no start to a unit that is not deciding while it has an open lock on record for it.
A gateway may lack the entry, so the unit also takes no start while it awaits its locks.

**Test:** `MaintenanceLocks.KeepAKeyedStartFromWaitingAtAUnitThatIsAboutToColdStart`,
`AUnit.HoldsItsTurbineAfterAColdStartUntilThatGenerationsLocksAreConfirmed`.

**Cost:** none

**Attacked:** A start and a restart with an id, through either gateway, at a blocked unit. None was
sent.

# READINGS-7: A stall of the plant confirms a lock that the PLC refused

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** With stalls of 50 ms and a PLC that refused every write, 6 of 10 locks were confirmed. The status also showed one around a crash of `tidal-turbine`.

**Cause:** No fix of this round caused it: 3bddfc9d has it too, and the fix of [LISTED-6](listed-6.md) missed it. A turbine shows every lock once its unit seems lost, and it counted the cycles that it had itself slept through.

**Fix:** It counts unanswered samples, which mends the stall. After a crash or a stall of the replicas it still shows every lock, but marks those that the device has not taken.

**Test:** `ShownLocks.LackAnUntakenOneAfterAStallOfTheTurbine` and `LockConfirmation.NeedsATakenWriteEvenOnceTheUnitHasLostItsMajority`.

**Cost:** A unit that lost an unconfirmed lock during such a stall gets it back up to four cycles later. The actuator enforces it throughout.

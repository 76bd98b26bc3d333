# NEW-42: In format 10, a forced cold start can start a turbine whose lock is only at a gateway that is away

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** A lock was recorded at one gateway alone. The site came back with older disks, and without that
gateway and one host. The status gave only `replica_missing`, an engineer forced the cold start, and the
turbine made 357 kW. This is what is left of [NEW-14](new-14.md).

**Cause:** A block has one reason, and the disks' comes first. The force lifts the wait for the locks too,
though the engineer was never shown it. In format 11 the turbine is held after a forced start.

**Fix:** A force no longer ends that wait. The unit then shows `locks_unconfirmed`, and the gateway refuses a
further force unless it has `confirm_locks`. The command line and the console add that only if they were shown
this reason beforehand.

**Test:** `AMixedUnit.InFormat10AwaitsItsLocksEvenIfItsColdStartIsForced`,
`MaintenanceLocks.AreConfirmedInFormat10ByNoForceThatDoesNotSaySo`.

**Cost:** With a host and a gateway away, an engineer forces twice.

**Attacked:** Broken with real processes: if the missing host boots between the status and the printed command, the command line
itself adds confirm_locks, and the locked turbine starts (NEW-126). With the host left away, the force was held back as intended.

# NEW-99: A lock that was restored and then removed returns if every gateway's ledger goes back to before its restoration

**State:** open, tried

**Found by:** the promise check

**Showed:** With seed 30107. A lock was restored after old disks, and its holder removed it. Both gateways then started with ledgers
from before that. They locked the turbine again, though its unit had run on. It stays stopped until a second unlock.

**Cause:** That of [NEW-41](new-41.md): the unit's lineage does not say which lock a restoration stood for.

**Fix:** In part. A ledger that has the restoration and lacks only the unlock no longer restores it ([NEW-46](new-46.md)), if the gateway had run
for 5 s while the lock was held. No gateway can fix the rest. In another history the gateways start with empty disks and confirm the unit without the lock,
somebody else locks and unlocks, and the ledgers are then put back. The unit and the ledgers are the same as here, and the lock is real.
NEW-41 says what the unit would have to keep.

**Test:** `tests/bugs/promises/repro/restored_lock_returns_with_old_gateway_disks.py`, as an expected failure.

**Cost:** none

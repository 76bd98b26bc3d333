# NEW-41: A gateway that missed both a lock's restoration and its unlock restores it again while the other is out of reach

**State:** open, tried

**Showed:** One gateway was down while a unit started from old disks. The other restored a lock, an
engineer confirmed, and the holder unlocked. The first came back with the gateways cut apart, and locked
the turbine again. It stays stopped until a second unlock.

**Cause:** The unit's lineage does not say which lock a restoration stood for. To this gateway the unit
looks like one that never had the lock back, and in doubt a lock is restored.

**Fix:** None. [NEW-34](new-34.md) waits a second for the other gateway's record. To wait for ever would
let a turbine run under a lock that only this gateway knows of. The unit would have to keep which entries it
has had, and a proposal has no room for that.

**Test:** `tests/bugs/promises/repro/restored_lock_returns_with_a_gateway_that_is_apart.py`, as an expected failure.

**Cost:** none

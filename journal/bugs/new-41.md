# NEW-41: A gateway that missed both a lock's restoration and its unlock restores it again while the other is out of reach

**State:** open, tried

**Found by:** review

**Showed:** One gateway was down while a unit started from old disks. The other restored a lock, an
engineer confirmed, and the holder unlocked. The first came back with the gateways cut apart, and locked
the turbine again. It stays stopped until a second unlock.

**Cause:** The unit's lineage does not say which lock a restoration stood for. To this gateway the unit
looks like one that never had the lock back, and in doubt a lock is restored.

**Fix:** None at a gateway. [NEW-34](new-34.md) waits a second for the other gateway's record, and one that saw the restoration now remembers it
([NEW-46](new-46.md)). In both of these histories, Olga locks, gateway 1 goes down, and the unit and its turbine start from older disks:

1. Gateway 0 restores her lock, an engineer confirms the locks, and she unlocks.
2. Gateway 0 has lost its disk, and she is still at work. An engineer confirms the locks, and Otto locks and unlocks.

Gateway 1 returns, and cannot reach the other. Each time it has the same open entry, and hears the same state: no holder, one lock
in this generation, the same revision. In the second its entry is the only copy, and gateway 0 takes any order to run. So to wait would let the
turbine run under Olga's lock, and it must restore. Nor may it remove that lock once it learns better, as somebody may have seen it and relied on it.

The unit would have to keep, for each restored lock, the generation and revision that first took it, until every gateway has caught up. That is 8 bytes in
the request, and 12 in the state for each such lock, with no bound while a gateway is away. A proposal has none to spare.

**Test:** `tests/bugs/promises/repro/restored_lock_returns_with_a_gateway_that_is_apart.py`, as an expected failure.

**Cost:** none

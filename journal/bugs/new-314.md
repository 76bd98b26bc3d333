# NEW-314: Two moves while a turbine awaits its locks are taken for a start on former hosts, so it is stopped and held though no disk was lost

**State:** open, not reached

**Found by:** a tester of the fix of [NEW-252](new-252.md), which caused it.

**Showed:** Two spares stood in for a unit's hosts. After a power cut one gateway stayed away, and both replicas were handed back meanwhile. When it returned, the
gateways replaced the saved order to run with a stop, and held the turbine as `on_former_hosts` until an engineer confirmed it. That is safe, but breaks P11.

**Cause:** The ledger records no assignment of a held unit, and the gateways judge its present one, not the one that its generation began with.

**Fix:** None was built. To remember the first assignment in memory would not do, as the gateway that returns has not seen it. To record a held unit's moves
would let a gateway with an old ledger overwrite the record that NEW-252 needs. The ledger must have the assignment that each generation began with.
Until then, hand replicas back only once the turbines no longer await their locks.

**Test:** `tests/bugs/promises/repro/moves_during_a_hold_are_taken_for_former_hosts.py`, as an expected failure.

**Cost:** none

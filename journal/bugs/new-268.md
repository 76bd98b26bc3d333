# NEW-268: With slow disks at every gateway, a power cut takes more than 20 ms of the audit trail

**State:** open, not reached

**Found by:** the promise check.

**Showed:** Both gateways' syncs took 0.4 s. A stop and a limit that were answered 0.25 s before a power cut were in force afterwards,
and in no entry. That breaks C5.

**Cause:** An order is sent once another gateway has its entry in memory, and its answer does not wait for the trail. Up to two syncs'
worth of entries are then on no disk.

**Fix:** None. A stop must be made with no disk (C8), so for a stop there can be none. Other orders could wait for a sync, which would
put the gateways' slowest moments in front of every setpoint.

**Test:** `tests/bugs/promises/repro/outcome_of_a_saved_order_is_lost_with_slow_disks.py`, as an expected failure.

**Cost:** None.

# NEW-281: A gateway that has just started takes a lock's copy that is past its last cycle

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** A proxy gave a restarted gateway the first copy of a lock that had since been removed. The turbine was locked again. This was left of [NEW-215](new-215.md).

**Cause:** The last cycle was looked at once, before the gateway had heard the unit, and after it had written the lock's entry.

**Fix:** It is looked at before the entry is written, and again whenever the lock is about to be sent. The other units stand in for one that is unheard.

**Test:** `MaintenanceLocks.AreNotTakenFromSuchACopy…`, and `tests/bugs/promises/repro/locks_late_copy_applies_at_a_gateway_that_is_starting.py`.

**Cost:** none

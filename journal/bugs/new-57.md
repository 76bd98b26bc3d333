# NEW-57: The checker can blame a replica for commanding while unsynchronized, just after it has become synchronized

**State:** open, not reached

**Showed:** Seed 1126713247404125, alone of 20,000, is said to break P5. In its trace the replica records that it is
synchronized, and sends its command 39 µs later. The turbine was in a latched stop, and did not obey it.

**Cause:** By reading: the checker dates a command by the turbine's clock, which was 0.3 ms out in that cycle, and so
puts the sending before the replica's record.

**Fix:** None yet. The checker should date it by the replica's own record of the step.

**Test:** `tests/bugs/sim/repro/command_is_dated_before_its_replica_was_synchronized.sh`, as an expected failure.

**Cost:** none

# CORE-6: A move sticks if a disk breaks just after its test

**State:** open, tried

**Showed:** (1) A disk that had broken unnoticed made a move stick after it had evicted a sound
replica. (2) One of the two replicas that stay died for good between the move's decision and its
save, and the forced cold start then repeated for ever.

**Cause:** A move vacates the replica first, and then needs both other disks. A cold start carried
it on, even if that left one member.

**Fix:** (1) Both disks are tested first ([CORE-7](core-7.md)). (2) A forced cold start drops a move
that would leave it one member. The new host cannot have been admitted, since the replica that stays
has not saved the assignment.

**Remains:** A disk that breaks between its test and its save of the move holds the move up until it
is mended, and the unit has two replicas meanwhile. In the simulator that is any moment from 10 to
60 ms after the order (`tests/bugs/core/repro/move_stuck_on_a_disk_that_breaks_after_its_test.py`).

**Test:** `AMove.DoesNotEvictASoundReplicaBesideADiskThatHasBrokenUnused`,
`AMove.ThatIsHalfDoneIsDroppedByAForcedColdStartThatWouldHaveOneMember`.

**Cost:** As for CORE-7.

**Attacked:** Random runs with moves beside slow, full and failing disks and power cuts. No move
stuck once the disks worked.

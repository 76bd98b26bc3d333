# CORE-6: A move sticks if a disk breaks just after its test

**State:** fixed

**Found by:** the audit.

**Showed:** (1) A disk that had broken unnoticed made a move stick after it had evicted a sound
replica. (2) One of the two replicas that stay died for good between the move's decision and its
save, and the forced cold start then repeated for ever.

**Cause:** A move vacates the replica first, and then needs both other disks. A cold start carried
it on, even if that left one member.

**Fix:** (1) Both disks are tested first ([CORE-7](core-7.md)). (2) A forced cold start drops a move
that would leave it one member. The new host cannot have been admitted, since the replica that stays
has not saved the assignment.

If a disk breaks after its test, the other replica finishes the move, as in [KNOWN-9](known-9.md).

**Test:** `AMove.DoesNotEvictASoundReplicaBesideADiskThatHasBrokenUnused`,
`AMove.IsFinishedOrNotBegunIfEitherDiskBreaks`,
`AMove.ThatIsHalfDoneIsDroppedByAForcedColdStartThatWouldHaveOneMember`.

**Cost:** As for CORE-7 and KNOWN-9.

**Attacked:** Random runs with moves beside slow, full and failing disks and power cuts. No move
stuck once the disks worked.
The runs against [KNOWN-9](known-9.md) included disks that broke during the exchange, and each unit was whole at the end.

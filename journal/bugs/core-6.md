# CORE-6: A move that is half done can be neither finished nor undone

**State:** open, tried

**Showed:** (1) A disk that had broken unnoticed made a move stick after it had evicted a sound
replica. (2) One of the two replicas that stay died for good between the move's decision and its
save, and the forced cold start then repeated for ever.

**Cause:** A move vacates the replica first, and then needs both other disks. A cold start carries
it on, even if that leaves one member.

**Fix:** (1) is fixed by testing both disks first ([CORE-7](core-7.md)). (2) is not: a move that was
never announced needs a way back, and `spec/move.pml` must show that to be safe.

**Test:** `AMove.DoesNotEvictASoundReplicaBesideADiskThatHasBrokenUnused` for (1). The script
`forced_cold_start_loops_in_a_half_done_move.py` still shows (2).

**Cost:** As for CORE-7.

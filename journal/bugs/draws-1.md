# DRAWS-1: A spare is given a replica whose host has just come back

**State:** fixed

**Found by:** a campaign of fresh seeds, in seed 3564333747405037.

**Showed:** A host had been paused for longer than `spare_after_s`. Its replica voted again in cycle 799, and its move to the spare was decided in cycle 800. The checker reports P7.

**Cause:** The leader goes by heartbeats, and still answered the old host's with challenges, since they were not fresh. It wrote the note that decides the move in the very cycle of that vote.

**Fix:** From format 13, the step takes no decision of a move while the replica has been present for fewer than ten cycles. By then its peers have heard it, and they abandon the move. One that votes but stays cut off from both is still replaced. A unit in format 12 must step as the last release does.

**Test:** `AMovesNote.DecidesNothingUntilAHostThatHasJustReturnedCanHaveBeenHeard`.

**Cost:** Any move can be decided up to ten cycles later.

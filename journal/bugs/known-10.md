# KNOWN-10: One flipped bit in the leader's sample becomes a wrong command

**State:** fixed

**Found by:** the audit.

**Showed:** A bit flipped in the leader's copy of a sample, after its frame was authenticated. The turbine obeyed the wrong command, with a majority behind it.

**Cause:** Followers stepped on the leader's copy, though each had its own.

**Fix:** A follower refuses a proposal whose readings, earlier readings or latch differ from its own sample's. It treats that as a miscomputed step, so the two followers take over within the cycle. A follower that lacks the sample cannot tell, which takes a second fault.

**Test:** `ASampleThatIsCorruptAtTheLeader.IsRefusedAndTheTurbineGetsTheRightCommand`, with a planted bug.

**Cost:** none

**Attacked:** Each of the 160 bits of the readings in turn. 46 changed nothing in the step, and the
others were refused.

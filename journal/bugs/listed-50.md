# LISTED-50: With stations, and one replica and one network out, a turbine misses single cycles

**State:** fixed

**Found by:** a review of the project's own record ([promise-check-runs](../promise-check-runs.md)). It rests on that record, and has not been reproduced since.

**Showed:** `promises_test.py --mix redundant --turbines 24 --turbines-per-station 12` showed it with seeds 240807, 240823 and 250903, twice with no stall near. That breaks P18 and N1.

**Cause:** The records of those runs were not kept, so the cause is inferred. Two were found that cost single cycles with two replicas left. One is [STRESS-2](stress-2.md), which needs frames that wait in the packer, as they do with stations. The other is that a replica which read the next cycle's sample in a late wake then waited for another sample until its last slot. With its clock a little behind, that vote was too late.

**Fix:** That of STRESS-2, and a replica that already has its next sample asks to be woken in its first slot. The three seeds then held every promise, in one run of 40 s each.

**Test:** `ALateFrame.DoesNotSilenceAClockThatHasJustReadItsTurbine` and `Replica.OneOfTheLastTwoWhoseClockIsBehindMissesOnlyTheCycleOfALostSample`.

**Cost:** none

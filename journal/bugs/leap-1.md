# LEAP-1: The checker blames a replica for a leap that another has just missed

**State:** fixed

**Found by:** seed 455 of the overloaded campaign, once other changes had moved its draws.

**Showed:** "replica 1 is synchronized, yet over 8000 us from 1 of 1 other such clocks", which would break P5.

**Cause:** The unit leapt by an hour for a cold start. Nine milliseconds later replica 1 had read its turbine and replica 2 in the new time, and was rightly synchronized. Replica 0 had not been woken since the leap, and had the two cycles to fall silent that [NEW-356](new-356.md) allows. With only those two synchronized, the checker excused replica 0 for their distance, and blamed replica 1 for the same.

**Fix:** In the checker. If two replicas are the only synchronized clocks, and one has just missed a leap, neither is blamed. Once its two cycles are up, both are. A replica that leaps away from two synchronized clocks is blamed as before. To keep a leapt clock unsynchronized for longer would only make this rarer, since the turbine may leap any time later on an overloaded machine.

**Test:** `P5.BlamesNoReplicaForALeapThatTheOnlyOtherSynchronizedOneHasJustMissed`, and that seed.

**Cost:** none

# LISTED-45: A gateway's sync of 0.4 s expires orders

**State:** open, not reached

**Found by:** a review of the project's own record ([flaky-tests](../flaky-tests.md), [witness](../witness.md)). It rests on that record, and has not been reproduced since.

**Showed:** One gateway's slow disk has orders refused, which also fails tests by chance. The witness's sync had a 99th percentile of up to 7 s under load. That breaks P22 and G2.

**Cause:** An order waits for its entry in the trail, and its answer for src/gateway/locks/witness_file.cpp.

**Fix:** None yet. To try: let any gateway's disk serve, so that one slow disk expires nothing.

**Test:** None yet. There has been no time to write one.

**Cost:** none

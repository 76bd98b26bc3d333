# WEAKER-1: Seven promises are weaker than in 793f886a, and are neither restored nor accepted

**State:** open, not reached

**Found by:** an independent comparison of the two releases' promises.

**Showed:** They are the last table of [the list of promises](../../tests/system/PROMISES.md#weaker-than-in-an-earlier-release).

**Cause:** Most came with the design of [the turbine's log](../sample-log.md).

**Fix:** None yet. Restore each, or show a second reader that it was designed for safety or for the brief's promises.

**Test:** None yet. Each needs its own, once it is judged to be a bug.

**Cost:** none

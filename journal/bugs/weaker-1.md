# WEAKER-1: Five promises are weaker than in 793f886a, and are neither restored nor accepted

**State:** open, tried

**Found by:** an independent comparison of the two releases' promises.

**Showed:** They are the last table of [the list of promises](../../tests/system/PROMISES.md#weaker-than-in-an-earlier-release).

**Cause:** Most came with the design of [the turbine's log](../sample-log.md).

**Fix:** A second reader accepted two of the first seven rows, and half of a third, as designed for safety or for the brief. The rest are side effects of designs for load or availability, or need a new capability, and none is restored.

**Test:** None yet. Each needs its own, once it is judged to be a bug.

**Cost:** none

# NEW-59: The console garbles a conflict that the gateway explains

**State:** fixed

**Found by:** review

**Showed:** After a cold start, a conflict read "…look at the turbine again, to 200 kW".

**Cause:** The present value was worded to follow the console's own sentence, which the gateway's `detail` replaces.

**Fix:** After a `detail` the value has a sentence of its own.

**Test:** `console/test/wording.test.ts`.

**Cost:** none

**Attacked:** Only read: the wording gives the present value a sentence of its own whenever the gateway sends a detail, and no
flaw was seen. It was not tried in a browser.

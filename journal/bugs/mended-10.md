# MENDED-10: The last release's `tidal` cannot finish "Replace a dead host" at this build's gateways

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** After 3bddfc9d's `drain 0` and `wait 0`, its `hand-back --host 0` exited with 1: "host 0 is drained; undrain that first".

**Cause:** The fix of MOVES-4 gave the hand-back a `place`, and took a missing one for another place. So any program that named a place for the drain alone, as the released interface has it, became somebody else.

**Fix:** A hand-back that names no place ends a drain of the same account. Twenty bits of a drain's owner stand for the account alone.

**Test:** `ADrainOfAnUnusedHost.EndsWithAHandBackOfTheSameAccountThatNamesNoPlace`.

**Cost:** none

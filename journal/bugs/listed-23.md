# LISTED-23: Replayed or junk datagrams cost cycles, with no key

**State:** open, not reached

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md), [LANES-2](lanes-2.md)). It has been reproduced, as far as its test goes.

**Showed:** Replaying over four recorded incarnations of a link fills a replica's inbox. Junk on one of two networks, with a host dead, cost 10 to 801 cycles. That breaks C11 and N1.

**Cause:** src/core/link/copy_filter.hpp remembers four incarnations, and gives the live one up for a replayed one.

**Fix:** None yet. To try: pin the live incarnation.

**Test:** `ReplayedFrames.DISABLED_OfFiveIncarnationsDoNotPassForNew`. The junk has no case.

**Cost:** none

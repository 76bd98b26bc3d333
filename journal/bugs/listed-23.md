# LISTED-23: Replayed or junk datagrams cost cycles, with no key

**State:** fixed

**Found by:** a review of the project's own record ([communication-controller](../communication-controller.md), [LANES-2](lanes-2.md)). It has been reproduced, as far as its test goes.

**Showed:** Replaying over four recorded incarnations of a link fills a replica's inbox. Junk on one of two networks, with a host dead, cost 10 to 801 cycles. That breaks C11 and N1.

**Cause:** src/core/link/copy_filter.hpp remembered four incarnations, and gave the live one up for a replayed one. And a flooded network was read at 200,000 datagrams a second, which kept a lane's thread a third busy.

**Fix:** The live incarnation is the one that has echoed the node's latest frame, which no recording can do. It is never forgotten, and all others together pass one frame in 2 ms. While the other network serves, a flooded one is read a fifth as fast. Under floods of two million a second, with a host dead, the lane was then 20 to 24% busy, and three floods cost no cycle. Before, six had cost ten in all, so that case hardly showed on this machine.

**Test:** `RecordedFrames.OfFiveIncarnationsAreNeverDeliveredAndHoldUpNoLiveFrame`, `RecordedFrames.DoNotKeepOutASenderThatHasJustStarted` and `TwoNetworks.AFloodOnOneIsReadMoreSlowlyWhileTheOtherServes`.

**Cost:** A peer that only the flooded network reaches loses frames from 40,000 datagrams a second on.

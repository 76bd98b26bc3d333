# LISTED-17: A library is blanked every nine hours, even at full load

**State:** open, tried

**Found by:** a review of the project's own record ([law-host](../law-host.md), [sample-log](../sample-log.md)). It has been reproduced, as far as its test goes.

**Showed:** Its state starts anew in service. A law with hidden state is found only at a rejoin. That breaks D1 and P14.

**Cause:** The time in record 2 is a float, which loses its resolution, so src/core/law/library_law.hpp starts it again.

**Fix:** From format 13 a library that generates is blanked only when record 2 can no longer tell one cycle from the next, which takes 36 hours at 10 ms. No tide runs so long. One whose state has grown past 56 KiB is still blanked after nine hours, as far as its test has vouched for it.

No fix is possible for a river. DISCON fixes record 2 as a 32-bit float of seconds, so after that it must repeat, jump back, or run faster than time. A library that takes its step from it would then divide by zero or integrate wrongly, and Tidal cannot rebase the copies of the time inside a library. A lone copy fails in the same way, so D1 has nothing to compare with. Hidden state that shows only at a rejoin is found there, and needs a new capability to find sooner.

**Test:** `ALongRun.CostsALibraryNoneOfItsStateWhileTheTurbineGenerates`, `ALongRun.NeverShowsALibraryOneTimeTwice` and `ALongRun.BlanksALibraryThatWouldRunOutOfRoom`. `ALongRun.DISABLED_CostsALibraryNoStateEvenInARiver` shows the rest.

**Cost:** Between 9 and 36 hours, record 2 has steps of 4 to 8 ms.

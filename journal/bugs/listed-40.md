# LISTED-40: Libraries that hang together cost their neighbours one or two cycles

**State:** fixed

**Found by:** a review of the project's own record ([libraries-in-service](../libraries-in-service.md)). It rests on that record, and has not been reproduced since.

**Showed:** That showed in four runs of eight. By D4 and P20 a library stops only its own turbines.

**Cause:** Most calls had no timer, so a hang was found only at the kernel's next tick.

**Fix:** Every call has a timer again, as for [LIBRARY-5](library-5.md). The drill was then repeated eight times on four cores of a busy VM: 12 of 24 turbines were switched together to a library that hangs, and all 12 stopped as `overran`. The other 12 ran the example's library, not ROSCO, and missed no cycle.

**Test:** `Library.GivesWayToTheReplicasIfACallOrTheSearchForItsChangesIsSlow`.

**Cost:** Two system calls for each call of a library, and a pause for each sound call that the timer meets. [Measured](../cost-of-the-fixes.md) with 300 turbines under ROSCO, the controllers took 12.9 cores with the timer and 11.1 without. That is most of [TOLL-1](toll-1.md).

# MENDED-2: Any past stop makes a restore drop the backup's shelvings, though no cycle went back

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** The gateways lost their disks at a site with a stop in its past. `restore --ledgers` exited with 0, and a `host_lost` that the backup had shelved was not shelved (B12).

**Cause:** The fixes of [STORED-4](stored-4.md) and [STORED-5](stored-5.md). They took any new raise at a low cycle for proof of a total loss. But a gateway raises a stop at the stop's own cycle, however late it learns of it.

**Fix:** Only the array's cycle, and events that are dated when they are written, prove that the cycles went back, and only that proof drops shelvings. A stop at a low cycle leaves it in doubt. If the cycles have kept pace with the clock, to 2 s, since one of the backup's events, they have gone on, and the stop joins the backup's with its acknowledgement. Otherwise the backup's events go in an earlier era, with their shelvings.

**Test:** `ARestoreOfAlarms.DropsNoShelvingForAStopThatMayHaveBeenLearnedAgain` and `ARestoreOfAlarms.JoinsAStopThatWasLearnedAgainIfTheCyclesKeptPaceWithTheClock`.

**Cost:** After a total loss of which nothing but a stop tells, a shelving comes back unless it has run out by the wall clock.

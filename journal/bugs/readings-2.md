# READINGS-2: After a driver was deployed, a crash kept the plant down

**State:** fixed

**Found by:** an independent test of the fixes to sensors, locks and drivers, against a mock PLC.

**Showed:** A driver that finds its vendor's library through `$ORIGIN` could not be loaded again.

**Cause:** This round's fix of [DEVICE-5](device-5.md) caused it. The pinned copy was loaded from /proc/self/fd, where nothing lies beside it.

**Fix:** The libraries in the folder of maps are pinned too. If any has changed, the copies are loaded through a temporary tree of links, in which all else is where it was.

**Test:** `FilesDriver.FindsWhatLayAroundItWhenItIsLoadedAsItWasPinned`.

**Cost:** Each such crash leaves a folder of links in the service's private /tmp, until the service stops.

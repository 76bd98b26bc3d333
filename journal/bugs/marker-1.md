# MARKER-1: A spare starts on another machine's disk, and marks it as its own

**State:** fixed

**Found by:** an independent test of disks that are mounted late or in the wrong place.

**Showed:** A spare that stood in for a host had its disk swapped with that host's. The host waited, but the spare started and voted from empty stores. No order was lost.

**Cause:** A spare has no processes of its own, so any `run.json` counted as its data. Every machine's disk has one.

**Fix:** That file counts only if no marker on the disk names another address. A disk of an earlier release has no marker until its first start, so until then a spare still cannot tell whose it is.

**Test:** `ASpare.TakesItsOwnDiskWithOrWithoutItsMarkerButNoOtherMachines`.

**Cost:** A spare whose address has changed needs `tidal init-disk` again.

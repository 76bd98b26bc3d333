# LISTED-52: The drill of bad clocks and states failed once

**State:** open, tried

**Found by:** a run of `Faults.AReplicaWithABadClockOrStateStopsTakingPart/real`, whose output is lost.

**Showed:** Only that once. We ran its scenario 50 times on 3bddfc9d, with 24 or 48 turbines on four cores, while stalls of 0.5 to 25 ms on average took 3 to 15% of each core. Three runs broke P4 where nodes were 30 to 70 ms late, which the test reports as [NOISE-3](noise-3.md). None would have failed it.

**Cause:** Not known. Two candidates are mended: [STRESS-2](stress-2.md), and a clock fault that was dated before it was applied ([LISTED-55](listed-55.md)).

**Fix:** None that is shown to be its own. With those two, 14 such runs passed, and so did six that gave each of 32 units one of its faults 5 to 15 times. The test and its bound of 250 µs are unchanged.

**Test:** None yet. None can exist until it fails again: its output is lost, no cause is known, and 70 runs, 50 of them under injected stalls, did not fail. A case that is expected to fail would pass. `Faults.AReplicaWithABadClockOrStateStopsTakingPart` runs in CI, and keeps its records if it fails.

**Cost:** none

# HOLD-4, LISTED-41: A gateway's very old disk can hold a turbine that has lost nothing

**State:** open, tried

**Found by:** the trial `right_disks_need_nobody`, with seed 240850, on real processes.

**Showed:** No unit's disk went back, but a gateway got its own from nine cold starts before. Three turbines of eight waited for an engineer. That breaks P9 and P16, and loses no data. A confirmation takes that disk's locks, stop and lower limits again.

**Cause:** The fix of [HOLD-1](hold-1.md). A unit remembers eight ancestors, so an older entry looks like one from another branch.

**Fix:** None. To trust the marks of such an entry would bring HOLD-1 back, for a clock that is far behind. More ancestors would make it rarer, but no more fit a report. A disk that has only the note of a latch does the same, in 9 of a million random histories, which the search does not excuse. To avoid it, restore a gateway while the turbines run.

**Test:** `AWitness.DISABLED_WithAVeryOldDiskHoldsNoTurbineForALockThatWasRemoved`.

**Cost:** none

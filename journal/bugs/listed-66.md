# LISTED-66: Old disks can drop a lock that was never `saved`, and a seventh holder displaces the oldest

**State:** open, not reached

**Found by:** a review of the project's own record ([format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A lock that was seen only at the turbine, was on one disk, or was answered `unknown` is not witnessed, so its loss goes unnoticed. That breaks L1 and L5.

**Cause:** src/gateway/link/witness.cpp takes in only saved states, and has room for six holders.

**Fix:** None yet. To try: witness a lock when it is first seen, and fail a confirmation that cannot retake every holder.

**Test:** `tests/open_bugs/cluster/a_lock_that_only_the_turbine_had_is_lost_unnoticed.py`, for the unsaved lock.

**Cost:** none

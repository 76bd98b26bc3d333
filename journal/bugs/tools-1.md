# TOOLS-1: A drain or a raise of the format in a hold made the confirmation drop the saved law

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** After old disks and a drain, `confirm-locks` exited with 0, and the turbines stayed on the older law.

**Cause:** The witness retook a law only if its configuration had the later date, and every move dates that anew.

**Fix:** It compares no dates, as for [LISTED-1](listed-1.md).

**Test:** `AWitness.RetakesItsLawThoughAReplicaHasMovedDuringTheHold`.

**Cost:** none

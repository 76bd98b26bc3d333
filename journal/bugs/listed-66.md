# LISTED-66: Old disks can drop a lock that was never `saved`, and a seventh holder displaces the oldest

**State:** open, tried

**Found by:** a review of the project's own record ([format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A lock that was seen only at the turbine, was on one disk, or was answered `unknown` is not witnessed, so its loss goes unnoticed. That breaks L1 and L5.

**Cause:** src/gateway/link/witness.cpp takes in only saved states, and has room for six holders.

**Fix:** A witness now also takes in a lock that the turbine has had for half a second, and so has on its own disk. If a cold start lacks it, the turbine is held, and a confirmation retakes it. That mends the case. We first took in every decided lock, but then a plain power cut could hold the turbine, against P16.

What remains breaks no promise. A lock that is lost within that half second, or while the turbine's disk fails too, was on no disk of the unit and was never answered `saved`, and L1 and P8 begin with that answer. To hold the turbine for it breaks P16, as no disk went back, and to retake it unasked breaks L2. A seventh holder leaves the turbine locked under `unknown:displaced`, which only an engineer removes. L5 says so, and any bound on the holders has that case.

**Second reading:** The argument holds. In the disabled test no disk has the lock when the power fails, and its caller got no answer. `has_turbine_saved_locks` witnesses a lock after 50 cycles at the turbine, and `saved` waits for a witness, so no acknowledged lock is in the gap. The displaced holder's turbine stays locked. Both are [an assumption](../../docs/promises.md#p8-a-locked-turbine-stays-stopped) of P8.

**Test:** `AColdStart.DISABLED_ThatLacksALockWhichWasListedForAMomentGetsItBack` shows the remainder. `AColdStart.ThatLacksALockWhichWasListedButNeverSavedGetsItBack` guards the rest.

**Cost:** A turbine's disk that has just begun to fail counts as one that went back, if no host has saved the lock either.

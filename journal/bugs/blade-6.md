# BLADE-6: A speed reading that was too high stops its turbine for good once it has come right

**State:** fixed

**Found by:** CI's simulated seeds, such as 336 and 1642.

**Showed:** Seconds after a reading had been too high for 200 ms, the turbine tripped with no cause in its samples, and again after each restart. That breaks P4.

**Cause:** The fix of [BLADE-4](blade-4.md). `ReckonedSpeed::weigh_reading` added up the steps of every quick fall, also of one from above the rotor's true speed. Taking out each part of that fix in turn showed this.

**Fix:** The steps add up only once the reading is below the model's speed.

**Test:** `Campaign/FixedSeeds.KeepEveryPromiseAndRecover`, and the seed 7160270105095190 among the regressions.

**Cost:** none

# NEW-54: A sound disk can be taken for an old copy, so that a cold start needs an engineer

**State:** open, not reached

**Showed:** Seed 3529561868354691, alone of 20,000, does not recover. A replica missed two generations, and was the only
one to have the next on its disk after a power cut. The unit is blocked as `disks_disagree`. This came with the fix of
[NEW-35](new-35.md), whose bug was worse.

**Cause:** A disk names the generations that it has held, and not the one that its own began from.

**Fix:** None yet. The state could name its parent, but a proposal has no room left. A forced cold start ends the block.

**Test:** `tests/bugs/sim/repro/sound_disk_is_taken_for_a_copy.sh`, as an expected failure.

**Cost:** none

# LISTED-66: Old disks can drop a lock that was never `saved`, and a seventh holder displaces the oldest

**State:** open, tried

**Found by:** a review of the project's own record ([format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A lock that was seen only at the turbine, was on one disk, or was answered `unknown` is not witnessed, so its loss goes unnoticed. That breaks L1 and L5.

**Cause:** src/gateway/link/witness.cpp takes in only saved states, and has room for six holders.

**Fix:** A witness now takes in a lock as soon as a replica reports it decided. If a cold start lacks it, the turbine is held, and a confirmation retakes it. That mends the case. What is open is the seventh holder: the turbine stays locked, but under `unknown:displaced` and not the oldest holder's name.

**Test:** None yet. The seventh holder has no case. `AColdStart.ThatLacksALockWhichWasListedButNeverSavedGetsItBack` guards the rest.

**Cost:** A power cut that loses a lock before any disk of its unit has it now needs an engineer, if a gateway had seen that lock.

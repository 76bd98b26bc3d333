# LISTED-1: After old disks twice and a wrong clock, a turbine runs on a parameter that a saved order replaced

**State:** open, not reached

**Found by:** a review of the project's own record ([witness](../witness.md), [HOLD-3](hold-3.md)). It has been reproduced, as far as its test goes.

**Showed:** Set a parameter in a hold that no gateway records, and copy the disks. Release older ones at a gateway that is an hour behind, set it again, put the copy back, and confirm. One of 1.6 million searched histories did so. That breaks P3 and P17.

**Cause:** src/gateway/link/witness.cpp trusts wall clocks to say which of two histories is later.

**Fix:** None yet. To try: use no clock. Object whenever the law or a parameter differs between branches, and have the engineer choose.

**Test:** `tests/open_bugs/cluster/a_slow_clock_brings_back_a_replaced_parameter.py`.

**Cost:** none

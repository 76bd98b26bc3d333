# LISTED-3: Two equally damaged replicas outvote the sound one

**State:** open, tried

**Found by:** a review of the project's own record ([fresh-seeds](../fresh-seeds.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine obeys their wrong commands. Seed 7009399 once showed it. That breaks P13 and D1.

**Cause:** `mark_if_damaged` in src/core/unit/state_machine.cpp leaves out a library's state, and bits that flip within a step.

**Fix:** Before each call, a library's process finds its state again, and ends if that is not what the last call left. Its replica then votes for nothing, and joins again.

What remains is the same flip on two hosts, either within one call or in memory that the library never writes. No check within a replica can see the first, short of computing everything twice, and the second would take a hash of megabytes in each cycle. Both are one error made twice, which P13 excludes, as any vote of two in three must.

**Test:** `Served.ACopyWhoseStateIsDamagedBetweenCallsGivesNoResult`. `tests/open_bugs/library/two_equally_damaged_libraries_outvote_the_sound_one.py` shows the rest.

**Cost:** Each call searches the library's written pages twice. [Measured](../cost-of-the-fixes.md) with 300 turbines under ROSCO, the controllers took 12.9 cores with the second search and 11.5 without, in runs that varied by more than that ([TOLL-1](toll-1.md)).

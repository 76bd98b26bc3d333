# LISTED-3: Two equally damaged replicas outvote the sound one

**State:** fixed

**Found by:** a review of the project's own record ([fresh-seeds](../fresh-seeds.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine obeys their wrong commands. Seed 7009399 once showed it. That breaks P13 and D1.

**Cause:** `mark_if_damaged` in src/core/unit/state_machine.cpp leaves out a library's state, and bits that flip within a step.

**Fix:** Before each call, a library's process finds its state again, and checks the next two pages of its code and constants against their sums after start-up. It ends if either differs. Its replica then votes for nothing, and joins again ([a library's stop](../a-librarys-stop.md)).

The same flip on two hosts is still obeyed within one step, or until the check reaches its page. No vote of two in three can tell that from one damaged replica, so docs/promises.md states it as an assumption.

**Test:** `Served.ACopyWhoseStateIsDamagedBetweenCallsGivesNoResult` and `Library.EndsWithinSecondsOfAFlippedBitInMemoryThatItNeverWrites`.

**Cost:** Each call searches the library's written pages twice, and reads 8 KiB more. [Measured](../cost-of-the-fixes.md) with 300 turbines under ROSCO, the controllers took 12.9 cores with the second search and 11.5 without, in runs that varied by more than that ([TOLL-1](toll-1.md)).

# LATCH-3: A confirmation brought back a withdrawn law without asking

**State:** fixed

**Found by:** an independent test of the witness's fixes.

**Showed:** A law was rolled out, and withdrawn while gateway 1 was dead. The unit started from disks older than both orders. `confirm-locks` switched to the withdrawn law, even with `--choose present`.

**Cause:** No fix caused it: 3bddfc9d has it, and the first fix of [LISTED-11](listed-11.md) missed it. Any witnessed law counted as later than that of a unit that was never configured, though gateway 0 had accepted the unit for having the right one. The command sent `keep` only after a question.

**Fix:** That exception is gone. A gateway retakes a law without asking only if the unit started from its entry's own past, and no gateway has accepted it. `--choose present` goes with every request of the command.

**Test:** `AWitness.AsksAboutALawThatAnotherGatewayMayHaveSeenWithdrawn`, `RandomHistories.KeepAFirstLawThatAnEngineerHasChosen`.

**Cost:** One more command if the disks are from another history, or the gateway that knows the later law is not the first to be confirmed. `--choose present` now also declines a law or parameter that is surely the later.

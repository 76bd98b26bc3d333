# DEADLINE-3: A gateway of 3bddfc9d beside this build loses the export ramp

**State:** fixed

**Found by:** an independent test of the fixes to the export limit, on real processes.

**Showed:** A ramp of 5 kW/s was saved. An export order at the new gateway was abandoned, and the next named no ramp. The old gateway then showed 67 kW/s. Once it had taken over, the farm gave 1,010 kW where 272 were allowed.

**Cause:** A fix of this round caused it: that of [WITNESS-5](witness-5.md). A gateway that is unsure of the rate stores none, which 3bddfc9d reads as the default. It was also unsure after any order of its own that was refused or still waiting.

**Fix:** The rate is filled in as the order enters the ledger, when the earlier ones have been stored or refused. A gateway that truly lacks an order stores none. While 3bddfc9d could serve beside it, it stored its last rate with the key `is_ramp_guessed`, and such a rate is still ignored.

**Test:** `AFarmAtItsExportLimit.StoresTheRateThatAnOrderKeepsAfterOneWasAbandoned`, `AFarmAtItsExportLimit.StoresTheRateThatAnOrderKeepsFromOneThatOverlapsIt` and `AFarmAtItsExportLimit.StoresNoRateWhileItLacksAnOrder`.

**Cost:** None.

# DEADLINE-3: A gateway of 3bddfc9d beside this build loses the export ramp

**State:** open, tried

**Found by:** an independent test of the fixes to the export limit, on real processes.

**Showed:** A ramp of 5 kW/s was saved. An export order at the new gateway was abandoned, and the next named no ramp. The old gateway then showed 67 kW/s. Once it had taken over, the farm gave 1,010 kW where 272 were allowed.

**Cause:** A fix of this round caused it: that of [WITNESS-5](witness-5.md). A gateway that is unsure of the rate stores none, which 3bddfc9d reads as the default. It was also unsure after any order of its own that was refused or still waiting.

**Fix:** The rate is now filled in as the order enters the ledger, when the earlier ones have been stored or refused. That mends the case above, and overlapping orders.

One case remains, of the same cause, and only while a gateway runs 3bddfc9d. A gateway that truly lacks an order, as when the link is down, still stores a lower limit with no rate. To store its last rate would bring WITNESS-5 back. The order must hold that rate and also say that it is a guess, which needs a new stored field.

**Test:** `AFarmAtItsExportLimit.StoresTheRateThatAnOrderKeepsAfterOneWasAbandoned` and `AFarmAtItsExportLimit.StoresTheRateThatAnOrderKeepsFromOneThatOverlapsIt`. `tests/open_bugs/cluster/an_earlier_release_loses_the_ramp_of_a_cut_off_gateway.py` shows what is open.

**Cost:** None.

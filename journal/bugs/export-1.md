# EXPORT-1: A gateway that missed an export limit on old disks shows the higher one before it

**State:** fixed

**Found by:** the trial `an_export_limit_set_at_an_objecting_gateway_outlives_the_right_disks`, on real processes.

**Showed:** The limit is 3 MW. The units start from old disks while one gateway is away, and 800 kW is set at the other. The newer disks and the first gateway then return. That gateway shows `limited` at 3 MW, and the other shows `unknown`. The turbines stay held until the limit is set again.

**Cause:** Ordinals come from cycles, which went back with the old disks. So the earlier order has the higher ordinal, and the newer disks have its shares. Only a gateway that witnessed the lower share doubts it.

**Fix:** Every gateway applies and shows the lowest of the limits that no order has provably replaced, and names the others. See [the decision](../export-without-guesses.md#two-limits-that-cannot-be-ordered).

**Test:** `ExportRoutesTest.ShowsNoEarlierLimitAtAGatewayThatMissedALowerOneOnOldDisks`.

**Cost:** none

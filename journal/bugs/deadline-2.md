# DEADLINE-2: A lower export limit at a cut-off gateway ends a rising ramp

**State:** fixed

**Found by:** an independent test of the fixes to the export limit, on real processes.

**Showed:** With the gateways cut apart, one raised 200 kW to 1.8 MW at 5 kW/s. The other then took 1.6 MW. After 13 s the farm gave 1,590 kW, where 277 were allowed. A falling ramp leapt down in the same way.

**Cause:** A gateway that lacked the last order began its ramp from the sum of the shares, which is that order's end. No fix of this round caused it, but that of [WITNESS-5](witness-5.md) had missed it.

**Fix:** While the allowances show a ramp, such an order begins from the sum of the turbines' caps. If it names no rate, and the missing order may have named one, the target does not rise until the ledger has caught up.

**Test:** `AFarmAtItsExportLimit.GoesOnWithARisingRampAtAGatewayThatMissedIt`, `AFarmAtItsExportLimit.GoesOnWithAFallingRampAtAGatewayThatMissedIt` and `AFarmAtItsExportLimit.DoesNotRiseUntilItsGatewayKnowsTheRate`.

**Cost:** After such an order without a rate, the farm stays where the ramp had come to, until the link heals or an order names a rate.

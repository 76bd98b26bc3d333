# FARM-9, PROMISES-8: The export limit is exceeded when derates are lifted as the last gateway fails

**State:** fixed

**Found by:** the audit.

**Showed:** The 10 s mean was up to 9.2% over.

**Cause:** When leases lapsed, every cap stepped to the share, and the low turbines rose while the high ones
were still shedding.

**Fix:** An allowance has a hold, which the gateway sets to the time that the slowest turbine needs to shed.
After a lapse a cap falls at once, and rises only after the hold. The allowances that stand until the lapse
are bounded as in [FARM-8](farm-8.md).

**Test:** `ExportLimit.HoldsWhenDeratesAreLiftedAsTheLastGatewayFails`,
`DrawnFarm.StaysUnderItsLimitWhenTurbinesAreLetGoAsTheLastGatewayFails`.

**Cost:** Format 11. With no gateway, a turbine that was below its share stays there for 12 s more.

**Attacked:** The drawn simulations of [FARM-1](farm-1.md) lift derates among cuts and failing gateways. It held.

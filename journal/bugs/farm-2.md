# FARM-2, PROMISES-2: An export order that "stands" is abandoned

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway that had missed most units' last order took one for 1 MW. The farm went on at 2.24 MW,
with no high alarm. A turbine that came back kept a share of 0.

**Cause:** A share did not say which order it came from. Writes were conditional on revisions that the gateway
had not heard, and the conflict with the previous order was taken for a newer one.

**Fix:** Each order has an ordinal, above any that its gateway has seen and no lower than the cycle in which
it arrived. Units save it with the share, and refuse shares and allowances of a lower one. Any gateway with
the order repairs any unit with a lower ordinal. One that lacks the order passes on the newest share where
that lowers one, and raises `export_exceeded` by that share.

**Test:** `ExportLimit.IsNotAbandonedIfItsGatewayMissedTheOrderBefore`,
`IsLiftedAtATurbineThatRestartedGatewaysHadNeverHeard`, `IsPassedOnByAGatewayThatLacksTheOrderIfItIsLower`,
`HoldsThroughAnUpgradeAndCanBeChangedBeforeAndAfterIt`, and
`ExportRoutesTest.RaisesThatAlarmAtAGatewayThatLacksTheOrder`.

**Cost:** Format 11. In format 10 there are no ordinals: any gateway lowers a share to its own order's, and
only the one that took an order raises it. So there a gateway with an old, lower order wins.

**Attacked:** The 400 drawn simulations of [FARM-1](farm-1.md), half with orders among the faults. It held.

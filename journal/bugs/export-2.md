# EXPORT-2: Two export limits in one hold keep turbines held, though no disk has gone back

**State:** fixed

**Found by:** [the campaign](../fresh-seeds.md#a-hold-that-needed-a-person), with seed 7028033. Seeds 7046272, 7101128, 7502676 and 7505391 end alike.

**Showed:** During a hold, two gateways that are cut apart each take an export limit, and the site then loses its power. The unit has saved the lower limit, and the higher has the higher ordinal. The turbine stays held until the limit is set again.

**Cause:** Neither order names the other. The gateways cannot tell the higher from an order of an abandoned history, so they neither raise the share nor vouch.

**Fix:** As for [EXPORT-1](export-1.md). The gateways write the lower share under the higher ordinal at once, and then vouch.

**Test:** `ExportRoutesTest.EndsTheHoldThoughGatewaysThatWereCutApartTookOrdersInIt` and `WholeGateways.ReleaseAUnitWithTheLowerOfTwoExportLimitsFromOneHold`.

**Cost:** none

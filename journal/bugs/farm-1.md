# FARM-1: A gateway that is cut from some units holds the farm over the limit

**State:** fixed

**Found by:** the audit.

**Showed:** The granting gateway lost 3 of 8 units, the limit was raised through the other, and the farm
stayed 29% over it.

**Cause:** A silent turbine was counted at the last share that this gateway had heard, and a standby took over
only from a gateway that heard under half of the farm.

**Fix:** A silent turbine is counted at the highest share of any order since it was last heard, and for one
lease at the highest allowance that another gateway was seen to grant. A gateway that is sure to hear more of
the farm takes over.

**Test:** `ExportLimit.HoldsWhenTheActingGatewayIsCutFromSomeUnits`,
`ExportLimit.IsTakenOverByAGatewayThatHearsMoreOfTheFarm`.

**Cost:** If neither gateway can send to a turbine that both hear, they swap every 30 s.

**Attacked:** 400 drawn simulations of 3 to 8 turbines and 2 or 3 gateways, with one-way cuts, loss, pauses,
empty and old disks, cold starts, growth and format 10. No mean was over its bound.

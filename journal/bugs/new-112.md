# NEW-112: A gateway that hears only cut-off replicas shows an old export limit as in force

**State:** fixed

**Found by:** the promise check

**Showed:** With seed 64104 and three gateways, against X5. In a split, one gateway heard a lone replica of most units. It
showed the limit as `off` and in force, while the units had saved a new one. This was left of [FARM-25](farm-25.md).

**Cause:** Any report made a turbine count as heard, though a lone replica does not know its unit's share.

**Fix:** A turbine counts as heard only while the gateway has its current setpoints, by the rule that the status uses.

**Test:** `ExportRoutesTest.ShowsNoLimitWhileItHearsOnlyReplicasThatAreCutFromTheirUnits`.

**Cost:** The limit is also `unknown` while most units have lost their majority to dead hosts, or wait for a cold start.

**Attacked:** One of three gateways was cut off with each of three hosts in turn, and then from the other gateways alone, while a
new limit was saved elsewhere. It showed `unknown` from the order's answer on, and never the old limit.

# WITNESS-8: Removing a dead gateway held every turbine

**State:** fixed

**Found by:** an independent test of what the gateways decide and answer.

**Showed:** Gateway 0 was left out, and then removed from the config. With every disk kept, the other showed all turbines as `behind`.

**Cause:** The survivor became gateway 0, and compared its entry with the old mark that the units owed the dead one.

**Fix:** A witness never objects to a unit that descends from its entry, whatever the mark.

**Test:** `AWitness.ThatTakesTheNumberOfARemovedGatewayHoldsNoTurbine`. The first case confirms the locks without naming the dead gateway. A copy that adds `--without-gateway 0` shows the bug at 3bddfc9d, and passes now.

**Cost:** none

# MOVES-3: A stage puts replicas on a drained host, so two drains stop a turbine

**State:** fixed

**Found by:** an independent test of drains, spares and growth.

**Showed:** `grow` gave drained host 0 three replicas, and `drain 1` then exited with 0. Stopping both hosts latched a turbine. By G4 that exit means that the host may stop.

**Cause:** Only the units that are present at a drain know of it, and src/client/stage_rollout.cpp does not look for drains.

**Fix:** A stage is refused, also when it is resumed, if it would give a drained host a replica. A drain could still come between that check and the reload. So a gateway also refuses to drain a host that shares a unit with one that is drained in any other unit.

**Test:** The trial `a_growth_waits_for_an_undrain_but_not_for_a_restart`, and `APartialDrain.BarsASecondDrainInTheUnitsThatLackIt`.

**Cost:** A growth waits for the end of maintenance.

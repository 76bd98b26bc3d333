# WARDEN-3: Beside a turbine that is not heard, a restore undoes a switch of law that is made while it runs

**State:** fixed

**Found by:** an independent test of recent fixes to the gateways and clients.

**Showed:** Turbine 0's unit was away, and the gateways had restarted since. While `restore --setpoints` ran, an engineer switched turbine 1's law, last to `storm_control`. The restore switched it back, and counted it as restored. By docs/operations.md a law that is saved while a restore runs stays, so this breaks B10. It showed in 3 runs of 3, and not if the gateways had heard turbine 0. No fix caused it, but that of [RESTORE-1](restore-1.md) misses it.

**Cause:** `seen_cycle` is that of the order's first turbine. For one that was never heard, /cycles gives the array's median. But `MaintenanceRoutes::switch_law` in src/gateway/maintenance/routes.cpp takes the age from that turbine's own cycle, which is zero. So `seen_at` lies far in the future for every turbine of the order.

**Fix:** The gateway takes the age from the same cycles that /cycles gives, and switches no unit by a reading that seems to be from the future. The restore puts a turbine that it has heard first.

**Test:** The trial `a_restore_undoes_no_law_beside_a_turbine_that_was_never_heard`.

**Cost:** none

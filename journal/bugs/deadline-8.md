# DEADLINE-8: With dead PLCs at most turbines, an export order has no ramp

**State:** fixed

**Found by:** an independent test of the fixes to the export limit, on real processes.

**Showed:** Two PLCs of three died. A limit of 300 kW was then lifted at 2 kW/s. After 20 s the farm gave 498 kW, where 342 were allowed.

**Cause:** A fix of this round caused it: that of [DEVICE-3](device-3.md). A bad power reading counted as silence, and a gateway that hears under half of the farm grants no allowance. So only the shares were written.

**Fix:** Which gateway acts depends only on what it hears. See [DEADLINE-1](deadline-1.md) for how such a turbine is counted.

**Test:** `AFarmAtItsExportLimit.FollowsTheRampOfALiftWithMostDevicesDead`.

**Cost:** None.

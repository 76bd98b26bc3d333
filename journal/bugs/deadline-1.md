# DEADLINE-1: With one dead PLC, lifting the export limit takes the whole farm to zero

**State:** fixed

**Found by:** an independent test of the fixes to the export limit, on real processes.

**Showed:** Four turbines ran under 400 kW, and one's PLC died. The others gave 298 kW. After the limit was lifted at 2 kW/s they gave nothing, under a target of 430 kW.

**Cause:** A fix of this round caused it: that of [DEVICE-3](device-3.md), which counted such a turbine as silent, at its share. A share is for the ramp's end, so it leapt to 500 kW. That fix also added bad readings to the manual's exceptions to X2.

**Fix:** A turbine that is heard gets an allowance, whatever its readings. Only its power is replaced, by the most that it may give: its cap while it runs, and its torque times its speed in a stop. If its device gives neither, the last figure stands for the 12 s that a stop may take, and then zero. The manual's exception is as it was.

**Test:** `AFarmAtItsExportLimit.FollowsTheRampOfALiftWithOneDeadDevice`, `AFarmAtItsExportLimit.UsesTheRoomOfADeadDeviceOnceItHasHadTimeToStop` and `AFarmAtItsExportLimit.CountsAStoppedTurbineWithABadPowerSensorByItsTorqueAndSpeed`.

**Cost:** A silent device's room is unused for 12 s. After that the limit relies on the device's own stop, which the turbine's interface requires.

# RIG-1: One wild pitch reading turns the blades towards fine, and the power far past its limit

**State:** fixed

**Found by:** an independent test of the recent fixes to real turbines, against a mock PLC.

**Showed:** A sound turbine ran in 2.4 m/s under a power limit of 300 kW. Its pitch read 20° high for about 30 ms, which is in range, and was right from then on. The blades went from 11° to 7°, and the power to 501 to 517 kW, in three runs of three. One of them also latched `bad_sensor`, for a reason that was not recorded. In another run the mean of the next 12 s was 322 kW. That breaks the power limit, and R2. A reading 3° high gave 350 to 360 kW in four runs of four. In one run each, a turbine at full power in 2.8 m/s reached 696 kW against a rated 500, and a PLC that feathered by itself for 300 ms was followed by 355 kW. No run overspeeded. Without the wild value it holds 298 kW, and so does the build from before the fixes with it. So the fix of [SPAR-3](spar-3.md) caused it.

**Cause:** By the code, and not traced: `PitchTrim::observe` in src/core/actuator/pitch_trim.cpp takes one reading above the recent demands for another zero, and moves the trim by up to 5° at once. `PitchTrim::apply` adds the trimmed demand to `written_deg_`, so the true reading that follows is within that range, and does not take the trim back. The law leads the reading by only 1°, so it cannot hold the blades until the trim has been unlearnt.

**Fix:** The trim is deleted. The law moves on from its own last demand, so no reading of the pitch can turn the blades. An earlier fix only narrowed when the trim was learnt. [The design](../pitch-loop.md).

**Test:** `WithEachDrive.NoWildReadingButTheSpeedsChangesACommand` and `AWildPitchReading.BreaksNoPowerLimit`.

**Cost:** A reading that is over 6° high makes a demand for finer pitch wait while it lasts.

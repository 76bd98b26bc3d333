# SPAR-3: A pitch that reads 1.2° low keeps the blades from turning to feather, and the turbine trips on overspeed

**State:** fixed

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** A turbine's drive followed its demand exactly, and its pitch read 1.2° less, as after a small error of zero. By turbine-map.md such an input is good, since it moves, and is within 5° of its demand. In 2.4 m/s, under a power limit of 300 kW, its start ended at 780 kW and 1.45 rad/s, and it latched `overspeed`, in three runs of three. Nothing named the pitch. That breaks R2 and R4, and the power limit. With 0.5° it holds 299 kW. It showed too with the error in the PLC and not in the map's `offset`. In one run each, a pitch that read 1.2° high, and a drive with a dead band of 1.2°, never started and latched `pitch is stuck`. The manual gives no tolerance between the reading and the demand.

**Cause:** `next_pitch_deg` in src/core/control/pitch_and_brake_law.cpp keeps the demand within `pitch_lead_deg`, 1°, of the reading, plus one step. With a larger error, every demand is below the true pitch, so the blades only ever turn to fine. `move_towards` in src/core/law/library_law.cpp has the same rule. No rule of `SensorMonitor` looks at a reading that moves away from its demand.

**Fix:** The shipped laws and a library's limiter move on from their own last demand, so the reading's zero and the drive's dead band no longer matter to them. The first fix learnt the difference between the two zeros, which caused [RIG-1](rig-1.md), and is deleted. [The design](../pitch-loop.md).

**Test:** `WithEachDrive.APitchWithAnotherZeroLetsTheTurbineStartStopAndStartAgain`, `LibraryLaw.MovesASlowDriveAtItsFullRateWhateverThePitchReads` and `APitchDriveWithADeadBand.StartsItsTurbine`.

**Cost:** A site's own law that keeps its demand near the reading no longer gets a trim. A law that takes over from the reading, as after a safe stop, moves the blades once by the error of its zero.

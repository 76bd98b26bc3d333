# SPAR-3: A pitch that reads 1.2° low keeps the blades from turning to feather, and the turbine trips on overspeed

**State:** open, tried

**Found by:** an independent test of real turbines, against a mock PLC.

**Showed:** A turbine's drive followed its demand exactly, and its pitch read 1.2° less, as after a small error of zero. By turbine-map.md such an input is good, since it moves, and is within 5° of its demand. In 2.4 m/s, under a power limit of 300 kW, its start ended at 780 kW and 1.45 rad/s, and it latched `overspeed`, in three runs of three. Nothing named the pitch. That breaks R2 and R4, and the power limit. With 0.5° it holds 299 kW. It showed too with the error in the PLC and not in the map's `offset`. In one run each, a pitch that read 1.2° high, and a drive with a dead band of 1.2°, never started and latched `pitch is stuck`. The manual gives no tolerance between the reading and the demand.

**Cause:** `next_pitch_deg` in src/core/control/pitch_and_brake_law.cpp keeps the demand within `pitch_lead_deg`, 1°, of the reading, plus one step. With a larger error, every demand is below the true pitch, so the blades only ever turn to fine. `move_towards` in src/core/law/library_law.cpp has the same rule. No rule of `SensorMonitor` looks at a reading that moves away from its demand.

**Fix:** The turbine's side learns the difference between the two zeros, up to 5°, and adds it to what the drive is told ([imperfect-devices](../imperfect-devices.md)). That serves every law, in either format. No fix of this round caused it, but its own caused [RIG-1](rig-1.md). What remains: a drive with a dead band of 1.2° never starts, and latches `pitch is stuck`. To try: let the trim grow while a demand moves nothing.

**Test:** `APitchWithAnotherZeroThanItsDrive.LetsTheLawTurnTheBladesBothWays` and `APitchWithAnotherZeroThanItsDrive.IsStillSentToFullFeatherInAStop`. `APitchDriveWithADeadBand.DISABLED_StartsItsTurbine` shows the rest.

**Cost:** With such a reading, the drive gets another figure than the command has. A stop's 90° is never changed.

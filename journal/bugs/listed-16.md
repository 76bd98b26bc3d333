# LISTED-16: Energy is misdated or lost under wrong clocks, and is in no backup

**State:** open, tried

**Found by:** a review of the project's own record ([NEW-47](new-47.md), [NEW-144](new-144.md), [format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A gateway with a wrong clock books energy to another period, or loses it. A planned restart is booked as a fault. A site that is rebuilt from a backup has no energy records. That breaks E1, E3 and E4.

**Cause:** src/gateway/energy dates readings by the wall clock, and a backup holds only the ledgers.

**Fix:** In part. The other gateways' clocks outvote a wrong one (src/gateway/store/believed_time.hpp). Of two, the one whose clock was stepped away from the other's keeps its earlier time. Of three or more, one that starts with a wrong clock follows the rest after a minute.

What remains: a gateway that has no such majority follows its clock once a step has lasted a minute. It must, or it could never be corrected: a step to the right time and a step away from it look the same. Cycles give no date, since they stand still in an outage. No energy is erased, which is all that E1 promises. G8 leaves energy out of a backup, and E3 books a turbine that is not commanded as a forced outage, so only new capabilities would change those two.

**Test:** `EnergyReport.DISABLED_AWallClockThatIsWrongAtTheOnlyRunningGatewayMovesNoTime`, and `tests/open_bugs/stored/a_backup_holds_no_energy.py` for the backup. The fixed part has `EnergyReport.AWallClockThatIsSteppedAwayFromTheOtherGatewaysMovesNoEnergy`.

**Cost:** If both of two clocks are wrong alike, the first to be set is followed only once the second is set too.

# LISTED-16: Energy is misdated or lost under wrong clocks, and is in no backup

**State:** open, tried

**Found by:** a review of the project's own record ([NEW-47](new-47.md), [NEW-144](new-144.md), [format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A gateway with a wrong clock books energy to another period, or loses it. A planned restart is booked as a fault. A site that is rebuilt from a backup has no energy records. That breaks E1, E3 and E4.

**Cause:** src/gateway/energy dates readings by the wall clock, and a backup holds only the ledgers.

**Fix:** In part. The other gateways' clocks outvote a wrong one (src/gateway/store/believed_time.hpp). Of two, the one whose clock was stepped away from the other's keeps its earlier time. Of three or more, one that starts with a wrong clock follows the rest after a minute.

A backup has the energy log, as the periods that gateways send each other, and `restore --ledgers` merges them at every gateway. So a repeat, or a site that has its records, counts nothing twice.

A loss that two clocks put into different periods counts once. A margin of two seconds of rated power in [WARDEN-4](warden-4.md)'s rule had counted that much twice.

What remains: a gateway that has no such majority follows its clock once a step has lasted a minute. It must, or it could never be corrected: a step to the right time and a step away from it look the same. Cycles give no date, since they stand still in an outage. E3 books a turbine that is not commanded as a forced outage, so only a new capability would change that. The energy of a lone gateway's downtime is lost if it starts over a year ahead, and restarts before that is corrected. To try: keep that gap, and spread it once the clock is right. Since the fix of [QUAY-1](quay-1.md), a backup from a gateway whose clock was behind when the site first ran counts that stretch twice at another gateway, which takes it for an earlier history. To try: tell the two apart by the generations that the backup names.

**Test:** `EnergyReport.DISABLED_AWallClockThatIsWrongAtTheOnlyRunningGatewayMovesNoTime`, `EnergyOfARebuiltSite.DISABLED_IsNotFoundInABackupWhoseClockWasBehind` and `EnergyOnDisk.DISABLED_AnOutageKeepsItsEnergyThoughTheClockStartsOverAYearAhead`. The fixed parts have `EnergyReport.AWallClockThatIsSteppedAwayFromTheOtherGatewaysMovesNoEnergy`, `EnergyOnDisk.ALossThatTwoClocksPutIntoDifferentPeriodsCountsOnce`, and the trial `a_backup_brings_back_energy_and_the_webhooks_secret_without_showing_it`.

**Cost:** If both of two clocks are wrong alike, the first to be set is followed only once the second is set too. A backup grows by 31 days of ten-minute periods, and by every day.

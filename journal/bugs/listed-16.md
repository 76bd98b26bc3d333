# LISTED-16: Energy is misdated or lost under wrong clocks, and is in no backup

**State:** fixed

**Found by:** a review of the project's own record ([NEW-47](new-47.md), [NEW-144](new-144.md), [format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A gateway with a wrong clock books energy to another period, or loses it. A planned restart is booked as a fault. A site that is rebuilt from a backup has no energy records. That breaks E1, E3 and E4.

**Cause:** src/gateway/energy dates readings by the wall clock, and a backup holds only the ledgers.

**Fix:** Records are matched by run and cycle, so a backup whose clock was wrong adds nothing twice, and no gap is dropped for its length. When a wrong clock is corrected, the records that it dated move to their right periods. The other gateways' clocks outvote a wrong one, and a backup has the energy log. See [energy-by-identity](../energy-by-identity.md).

Two things are no faults. While every clock in reach is wrong alike, nothing can tell that from right clocks, so dates follow them; docs/energy.md says when they are corrected later. And E3 books a turbine that is not commanded as a forced outage, whoever planned the restart.

**Test:** `EnergyAgainstTheTruth.EveryFigureIsRightOrMarkedAsUnknown`, `EnergyReport.AWallClockThatIsWrongAtTheOnlyRunningGatewayMovesNoTime`, `EnergyOfARebuiltSite.IsNotFoundInABackupWhoseClockWasBehind`, `EnergyOnDisk.AnOutageKeepsItsEnergyThoughTheClockStartsOverAYearAhead` and `EnergyReport.AWallClockThatIsSteppedAwayFromTheOtherGatewaysMovesNoEnergy`.

**Cost:** If both of two clocks are wrong alike, the first to be set is followed only once the second is set too.

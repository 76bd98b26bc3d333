# WARDEN-4: After each gateway has restarted, lost energy that was shown is erased

**State:** fixed

**Found by:** an independent test of recent fixes to the gateways and clients.

**Showed:** A turbine was stopped for 4 s and started while gateway 1 was down. That one returned as the power rose. Gateway 0 had seen everything, and reported 0.93 kWh as lost. It then crashed, and returned after 8 s. Gateway 1 now reported 0.59 kWh, in 3 runs of 3, and in two of them gateway 0 had fallen to that too. The way back to power was charged to nothing. By E3 it is charged to whatever stopped the turbine, and by E5 a report that was shown is on disk. Orderly restarts can do the same, and leave the gateways with different figures for good. It does not show if gateway 1 returns after the turbine is at full power. The fixes caused it: the build before them keeps 0.93 kWh at both.

**Cause:** A gateway that starts does not know what stopped the turbine, so it books no loss for the rest of the way back. Its row has the more observed time once it has filled its gap. Since the fix of [LOGBOOK-2](logbook-2.md), `united` in src/gateway/energy/energy_log.cpp takes no loss from the poorer row without time of the same kind, and `to_fill` lets the better row replace the other whole.

**Fix:** A merged row keeps as much loss in all as the higher of the two had, so none is erased and none counts twice. Loss that the other row has as energy is left out, as that comes from clocks that differ. The fix of LOGBOOK-2 caused this bug.

**Test:** `EnergyOnDisk.ALossThatOnlyOneGatewayCouldChargeIsKeptAtBoth`, `EnergyOnDisk.ALossThatOnlyOneGatewayCouldChargeIsTakenFromItsShorterRunningPeriod` and `EnergyOnDisk.ALossThatTwoClocksPutIntoDifferentPeriodsCountsOnce`.

**Cost:** A row that has more energy than the other for any other reason, as after a crash of the plant that only it saw, takes that much less of the other's loss.

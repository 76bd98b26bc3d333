# LISTED-16: Energy is misdated or lost under wrong clocks, and is in no backup

**State:** open, tried

**Found by:** a review of the project's own record ([NEW-47](new-47.md), [NEW-144](new-144.md), [format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A gateway with a wrong clock books energy to another period, or loses it. A planned restart is booked as a fault. A site that is rebuilt from a backup has no energy records. That breaks E1, E3 and E4.

**Cause:** src/gateway/energy dates readings by the wall clock, and a backup holds only the ledgers.

**Fix:** A backup has the energy log, as the periods that gateways send each other, and `restore --ledgers` merges them at every gateway. So a repeat, or a site that has its records, counts nothing twice.

What remains is the wrong clocks. Energy that is read under one stays where that dated it. While all gateways' clocks are wrong, nothing knows the true date, and cycles do not give it, as they leap at each restart of the site. The energy of a gateway's downtime is lost if it starts over a year ahead and restarts before that is corrected. To try: keep that gap, and spread it once the clock is right.

A planned restart breaks no promise: by the table of E3, a turbine that is not commanded is in a forced outage.

**Test:** `EnergyOnDisk.DISABLED_AnOutageKeepsItsEnergyThoughTheClockStartsOverAYearAhead` shows what remains. The trial `a_backup_brings_back_energy_and_the_webhooks_secret_without_showing_it` guards the backup.

**Cost:** A backup grows by the last 31 days of ten-minute periods, and every day. A gateway that the restore was not told of gets them at its next start.

# DOCK-6: A restore counts the meter of a plant's old disk a second time

**State:** fixed

**Found by:** an independent test of the fixes to gateways and tools.

**Showed:** A turbine had made 2.2 kWh at a backup. Both gateways then lost their disks, and the plant came back an hour later on an older copy of its own, whose meter showed 0.7 kWh. `tidal restore --ledgers` exited with 0, and both gateways showed 2.9 kWh. That breaks E1, on a site of format 13, where [LOGBOOK-4](logbook-4.md) says that an old disk's reading is left out. It showed in three runs of three, and once more with empty hosts, and not if the plant kept its disk. The copy must be from the first half of the meter's life. No fix caused it: it shows before that of LOGBOOK-4 too.

**Cause:** By reading, `first_readings` in src/gateway/energy/energy_log.cpp does not keep `meter_at_start_j`. The gap that `split` in src/gateway/energy/spans.cpp leaves between the backup's last reading and the gateway's first so lacks it, and `metered_j` takes the old reading for a reset. `heeding` does not help, as no gateway has seen the meter go back.

**Fix:** Every record names its turbine's run and the meter at that run's start, in the tables, in messages and in backups. A later run counts from its start. See [energy-by-identity](../energy-by-identity.md).

**Test:** `EnergyAgainstTheTruth.EveryFigureIsRightOrMarkedAsUnknown` and `OldEnergy.InABackupIsRestoredOnceAndCountsNoOldMeterAgain`.

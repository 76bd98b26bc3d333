# QUAY-6: A gateway whose clock is behind is `current` without the newer energy records

**State:** fixed

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** Gateway 1 of two was replaced by a machine whose wall clock was two hours behind. It said `current` and `in_touch`. Gateway 0 was stopped, exited with 0, and got a new disk, as the three steps of docs/security.md say. Once the clock was corrected, a period from an hour before showed 0.02 kWh or less at both gateways, in place of 2.2. That breaks E1, E4, B12 and the word of docs/energy.md that under a wrong clock no energy is erased. [LISTED-16](listed-16.md) covers what a wrong clock misdates, but these records were finished and rightly dated. It showed in four runs of four, and not with a right clock.

**Cause:** `EnergyBackfill::ask` in src/gateway/energy/backfill.cpp ends a sweep with the running period by this gateway's own time. The other gateway's later periods are never asked for, yet the sweep counts as done, so `is_complete` and `has_all_of` hold. Neither looks at the other's clock, which `LedgerPeer::utc` has.

**Fix:** A sweep asks for the records that changed after a mark, and no date selects them. So a gateway whose clock is behind has all of them once it is `current`, and a wrong clock no longer makes a leaving gateway exit with 1. See [energy-by-identity](../energy-by-identity.md).

**Test:** `GatewaysWhoseDisksAreReplacedInTurn.ReportWhatATwinSiteDoesThatKeptThem`.

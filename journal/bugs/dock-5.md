# DOCK-5: Gateways whose clocks are both behind give up their disks with the newer energy records

**State:** fixed

**Found by:** an independent test of the fixes to gateways and tools.

**Showed:** Both gateways started with wall clocks two hours behind, as under one wrong time server. Their disks were replaced in turn by the three steps of docs/security.md: each was `current`, and exited with 0. Once the clocks were corrected, a finished and rightly dated period showed 0.01 kWh at both, in place of 2.2. That breaks E1, E4 and B12. It showed in three runs of three, and not with the disks kept. No fix caused it. It is not among what [QUAY-6](quay-6.md) lists as remaining, and that file's idea, to sweep only while the clocks agree, would miss it too.

**Cause:** `EnergyBackfill::ask` in src/gateway/energy/backfill.cpp ends a sweep at the asker's present. `has_only_copy` compares the others' clocks with this gateway's clock, and not with the date of its newest record.

**Fix:** As for [QUAY-6](quay-6.md): no date selects what a sweep copies.

**Test:** `GatewaysWhoseDisksAreReplacedInTurn.ReportWhatATwinSiteDoesThatKeptThem` and `EnergyOnDisk.AllOfALogIsCopiedThoughItsDiskHasGoneBack`.

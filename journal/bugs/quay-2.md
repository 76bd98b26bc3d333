# QUAY-2: A gateway is `current` without restored energy, which is then lost with the other's disk

**State:** fixed

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** After a loss of both gateways' disks, a backup was restored with `--gateway` naming only gateway 0, and exited with 0. Gateway 1 was restarted, which by docs/operations.md brings it the energy. It said `current` and `in_touch`, which by docs/security.md covers the energy records. Gateway 0 was stopped, exited with 0, and got a new disk. The restored energy was then at neither gateway. That breaks E2, E4 and B12, and the three steps for giving up a disk. It showed in three runs of three, and not if the restore named both gateways. Only the backup can bring the energy back, and nothing says that it is needed.

**Cause:** `EnergyBackfill::ask` in src/gateway/energy/backfill.cpp begins a sweep at `merged_until`, or at `copied_until`, and a restore writes periods before both marks. So neither the sweep at a start nor that at the other's departure reads them, and `is_complete` and `has_all_of` rest on those sweeps alone. Only the later recheck (`is_rechecked`) copies them. It begins 5 s after a start, goes through every period, and counts for neither `current` nor the exit status. A gateway that is not restarted never copies them.

**Fix:** A restore gives the energy to every gateway. One that is not named is called at the URL that the others list for it, and must say that it is that gateway. If it does not, the restore says so and exits with 1.

**Test:** `a_restore_through_one_gateway_gives_energy_to_both` in tests/system/disks_test.py.

**Cost:** A restore of energy needs a route to every gateway.

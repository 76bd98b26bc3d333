# TOOLS-2: With two gateways apart, a backup lacks what the other saved, and is called whole

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** Gateway 1 took a setpoint, a lock and an export limit. `tidal backup` reached both, and exited with 0. After a restore the export limit was off, the lock's holder unknown, and the order had no entry. That breaks G8, A7 and C5.

**Cause:** `copy_ledger` in src/apps/cli/backup.cpp reads one gateway, and ignores its `in_touch: false`. `may_be_left_out` is off for two gateways. By the code, a revocation is lost likewise.

**Fix:** A backup takes the union of every named gateway's ledgers, and a lock's holder from whichever knows it. If a gateway can be neither read nor reached by one that was, the backup is `.partial`.

**Test:** The trial `a_backup_has_what_either_of_two_parted_gateways_has_saved`.

**Cost:** While a gateway is down, every backup is `.partial` and exits with 1. It can be restored all the same.

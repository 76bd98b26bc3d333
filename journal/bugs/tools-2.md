# TOOLS-2: With two gateways apart, a backup lacks what the other saved, and is called whole

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** Gateway 1 took a setpoint, a lock and an export limit. `tidal backup` reached both, and exited with 0. After a restore the export limit was off, the lock's holder unknown, and the order had no entry. That breaks G8, A7 and C5.

**Cause:** `copy_ledger` in src/apps/cli/backup.cpp reads one gateway, and ignores its `in_touch: false`. `may_be_left_out` is off for two gateways. By the code, a revocation is lost likewise.

**Fix:** None yet. To try: merge the ledgers of all gateways, or call the backup partial.

**Test:** `tests/open_bugs/moves/backup_at_a_cut_off_gateway_is_called_whole.py`.

**Cost:** none

# STORED-2: A restore exits with 0 without a held turbine's limits, and the turbine then runs uncurtailed

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The backup had 100 kW and a higher speed limit. With a gateway away, the restore said that it had restored the setpoints. The turbine later started under 500 kW. By G9 it exits with 1 if setpoints were not saved.

**Cause:** A held unit refuses any change that raises either limit. src/apps/cli/backup.cpp takes that for a lock, retries without `run`, and discards the second refusal.

**Fix:** None yet. To try: send lower limits by themselves. Read the end state back before any start, and exit with 0 only if each item was seen equal.

**Test:** `tests/open_bugs/stored/restore_exits_0_without_a_held_turbines_limit.py`.

**Cost:** none

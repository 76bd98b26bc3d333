# STORED-2: A restore exits with 0 without a held turbine's limits, and the turbine then runs uncurtailed

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** The backup had 100 kW and a higher speed limit. With a gateway away, the restore said that it had restored the setpoints. The turbine later started under 500 kW. By G9 it exits with 1 if setpoints were not saved.

**Cause:** A held unit refuses any change that raises either limit. src/apps/cli/backup.cpp takes that for a lock, retries without `run`, and discards the second refusal.

**Fix:** A turbine counts as restored only once its unit has shown each value: its law and parameters in a reading, and each setpoint in a reading or by saving the order. The law and parameters are read back before any start, and the export limit is restored before it too. Every refusal leaves the turbine out, but for a lock's refusal of a start. After a refusal each limit is sent by itself, so a held unit takes the lower ones.

**Test:** The trial `a_backup_and_a_restore_own_up_to_what_an_absent_gateway_prevents`.

**Cost:** A restore exits with 1 while any turbine is held, even one that has all its values. It waits 5 s for a reading that does not come.

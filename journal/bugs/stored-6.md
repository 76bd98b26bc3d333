# STORED-6: After the upgrade from format 10, a gateway never gets the energy that it lacked

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** For one finished period, one gateway reported 11.0 kWh and the other 6.6, with the same observed seconds. By E2 gateways fill each other's gaps.

**Cause:** src/migration/folders/gateway_files.cpp dates every first reading at 0, so there is no gap before the true one. `merge` then copies the other's seconds without their energy.

**Fix:** None yet. To try: derive the first reading, and the gaps, from the converted rows.

**Test:** `tests/open_bugs/stored/upgraded_gateway_never_gets_its_missing_energy.py`.

**Cost:** none

# STORED-6: After the upgrade from format 10, a gateway never gets the energy that it lacked

**State:** fixed

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** For one finished period, one gateway reported 11.0 kWh and the other 6.6, with the same observed seconds. By E2 gateways fill each other's gaps.

**Cause:** src/migration/folders/gateway_files.cpp dates every first reading at 0, so there is no gap before the true one. `merge` then copies the other's seconds without their energy.

**Fix:** A converted span covers only the metered end of its period, and the first reading is that of the first span. If another gateway's converted span of a period begins earlier, the time between becomes a gap, and is filled.

**Test:** `Migration.LetsAGatewayCopyTheEnergyThatItLackedInFormat10`.

**Cost:** Data that an earlier release has converted stays as it is.

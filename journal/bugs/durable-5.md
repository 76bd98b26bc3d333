# DURABLE-5: A dead witness shows `"disk": "ok"` and no alarm, and then holds the whole farm

**State:** fixed

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** With one bad sector in the unused tail of its witness file, a gateway showed `current`, `in_touch` and `ok`. At the next restart every turbine was held. By C7 a failing disk is reported.

**Cause:** src/gateway/locks/witness_file.cpp refuses the file if any byte is unreadable, and only logs that. `disk` covers only the ledgers.

**Fix:** `disk` is `failing` while the witness's last load or save has failed. The new alarm `gateway_disk_failing` is raised for that, and for a failing ledger. The hold after a restart stays, since the unread page may have a lock.

**Test:** `AGatewaysDisk.IsFailingWhileItsWitnessCannotBeRead`. The first case no longer shows it.

**Cost:** none

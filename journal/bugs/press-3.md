# PRESS-3: A gateway with a failing disk gives audited orders an unknown author

**State:** fixed

**Found by:** an independent test of the clients' record, under faults.

**Showed:** Gateway 1 restarted, and could not write for 7 s. Gateway 0 saved and audited a stop and a limit. The trail then also had `stop.found` and `limit.found` by `(unknown)`. That breaks C5.

**Cause:** The search began once the ledger had caught up, but read only the file, which lacked what was still in memory.

**Fix:** The search reads no page while the disk is failing, and discards one that it read as the disk failed.

**Test:** `ALimitedTurbine.GetsNoEntryFromAGatewayWhoseDiskHasYetToTakeItsOrder`.

**Cost:** none

# WITNESS-9, FIELD-7: One gateway's read-only disk holds the whole farm, for an export limit that was never set

**State:** open, not reached

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** After a restart of the site, all turbines stayed held with `awaits_export_limit`. Setting the limit did not help, and `confirm-locks` failed without `--without-gateway`. By P16 a start needs nobody if all gateways are up and no disk has gone back.

**Cause:** A ledger cannot be opened without writing (src/gateway/store/persister.cpp), so `may_vouch` stays false though the witness has loaded.

**Fix:** None yet. To try: reading must need no write: vouch from what was read, and name the disk.

**Test:** `tests/open_bugs/cluster/one_read_only_gateway_holds_the_farm.py`.

**Cost:** none

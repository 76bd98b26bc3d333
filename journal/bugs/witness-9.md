# WITNESS-9, FIELD-7: One gateway's read-only disk holds the whole farm, for an export limit that was never set

**State:** fixed

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** After a restart of the site, all turbines stayed held with `awaits_export_limit`. Setting the limit did not help, and `confirm-locks` failed without `--without-gateway`. By P16 a start needs nobody if all gateways are up and no disk has gone back.

**Cause:** A ledger counted as read only once what was found had been synced (src/gateway/store/persister.cpp). So `may_vouch` stayed false, though the witness had loaded.

**Fix:** A file that cannot be synced is read all the same, and its entries go to the other gateways. It counts as no copy, the disk shows as failing, and the opening is tried again each second.

**Test:** `AGatewaysDisk.ThatTakesNoWriteIsStillReadAndSharedButCountsAsNoCopy`.

**Cost:** none

# LISTED-22: A power cut and damage to the log's tail undo a revocation at a lone gateway

**State:** open, tried

**Found by:** a review of the project's own record ([ORDERS-15](orders-15.md)). It has been reproduced, as far as its test goes.

**Showed:** The revoked token works again, and nothing reports the loss. That breaks C3 and C7.

**Cause:** The ledger's `.count` file is not synced (src/gateway/store/ledger_file.cpp).

**Fix:** A site's only gateway syncs the count of its accounts, and that file's name, before a write counts as on disk. With more gateways, one that starts gets a lost tail back from the others.

That mends the revocation. The same two faults can still cut the end off a lone gateway's trail, or its keys, unnoticed. A second sync for those ledgers was tried, and refused sound orders ([DEADLINE-6](deadline-6.md)). To try: sync their counts on another thread, and let only an order's answer wait for that.

**Test:** `APowerCut.HidesNoDamageToTheLastRevocationOfAnOnlyGateway`. `APowerCut.DISABLED_HidesNoDamageToTheLastAuditEntryOfAnOnlyGateway` shows what is open.

**Cost:** A second sync for each change to the accounts at a site's only gateway.

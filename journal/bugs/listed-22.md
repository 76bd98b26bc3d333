# LISTED-22: A power cut and damage to the log's tail undo a revocation at a lone gateway

**State:** fixed

**Found by:** a review of the project's own record ([ORDERS-15](orders-15.md)). It has been reproduced, as far as its test goes.

**Showed:** The revoked token works again, and nothing reports the loss. That breaks C3 and C7.

**Cause:** The ledger's `.count` file is not synced (src/gateway/store/ledger_file.cpp).

**Fix:** A site's only gateway syncs the count of each of its three ledgers, and that file's name, before a write counts as on disk. With more gateways, one that starts gets a lost tail back from the others.

**Test:** `APowerCut.HidesNoDamageToTheLastRevocationOfAnOnlyGateway`.

**Cost:** A second sync for each write at a site's only gateway, so its disk may be only half as slow before orders get 503.

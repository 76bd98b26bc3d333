# LISTED-22: A power cut and damage to the log's tail undo a revocation at a lone gateway

**State:** fixed

**Found by:** a review of the project's own record ([ORDERS-15](orders-15.md)). It has been reproduced, as far as its test goes.

**Showed:** The revoked token works again, and nothing reports the loss. That breaks C3 and C7.

**Cause:** The ledger's `.count` file was not synced (src/gateway/store/ledger_file.cpp).

**Fix:** A site's only gateway syncs the count of its accounts, and that file's name, before a write counts as on disk. With more gateways, one that starts gets a lost tail back from the others.

The same for the trail and the keys refused sound orders ([DEADLINE-6](deadline-6.md)). So their counts are synced on another thread, and only the answer to a change waits for that, until two seconds after its call. If by then the count does not cover the call's audit entry, or its idempotency key, the outcome is `unknown`, as in [LISTED-10](listed-10.md).

**Test:** `APowerCut.HidesNoDamageToTheLastRevocationOfAnOnlyGateway`, `APowerCut.HidesNoDamageToTheLastAuditEntryOfAnOnlyGateway` and `AFailedSync.OfTheTrailsCountLetsAnOnlyGatewayCallNothingSaved`.

**Cost:** At a site's only gateway, a second sync for each write to a ledger. While those fail, its changes apply and are `unknown`.

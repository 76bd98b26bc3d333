# LISTED-22: A power cut and damage to the log's tail undo a revocation at a lone gateway

**State:** open, not reached

**Found by:** a review of the project's own record ([ORDERS-15](orders-15.md)). It rests on that record, and has not been reproduced since.

**Showed:** The revoked token works again, and nothing reports the loss. That breaks C3 and C7.

**Cause:** The ledger's `.count` file is not synced (src/gateway/store/ledger_file.cpp).

**Fix:** None yet. To try: sync the count before answering.

**Test:** None yet. There has been no time to write one.

**Cost:** none

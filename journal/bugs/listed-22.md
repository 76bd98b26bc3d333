# LISTED-22: A power cut and damage to the log's tail undo a revocation at a lone gateway

**State:** open, not reached

**Found by:** a review of the project's own record ([ORDERS-15](orders-15.md)). It has been reproduced, as far as its test goes.

**Showed:** The revoked token works again, and nothing reports the loss. That breaks C3 and C7.

**Cause:** The ledger's `.count` file is not synced (src/gateway/store/ledger_file.cpp).

**Fix:** None yet. To try: sync the count before answering.

**Test:** `tests/open_bugs/cluster/a_power_cut_and_damage_undo_a_revocation.py`.

**Cost:** none

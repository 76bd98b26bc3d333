# LISTED-19: If the turbine's, the unit's and all gateways' disks go back together, locks and stops vanish unnoticed

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/promises.md](../../docs/promises.md)). It has been reproduced, as far as its test goes.

**Showed:** The turbine runs without a lock that was saved after the copies were made. That breaks P3, P8 and X9.

**Cause:** To those machines it equals an earlier power cut.

**Fix:** None yet. To try: let other units' disks expose the gateways' rollback, unless the whole site went back.

**Test:** `tests/open_bugs/cluster/old_disks_at_a_unit_and_all_gateways_lose_a_lock.py`.

**Cost:** none

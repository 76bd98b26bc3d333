# LISTED-19: If the turbine's, the unit's and all gateways' disks go back together, locks and stops vanish unnoticed

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/promises.md](../../docs/promises.md)). It rests on that record, and has not been reproduced since.

**Showed:** The turbine runs without a lock that was saved after the copies were made. That breaks P3, P8 and X9.

**Cause:** To those machines it equals an earlier power cut.

**Fix:** None yet. To try: let other units' disks expose the gateways' rollback, unless the whole site went back.

**Test:** None yet. There has been no time to write one.

**Cost:** none

# LISTED-16: Energy is misdated or lost under wrong clocks, and is in no backup

**State:** open, not reached

**Found by:** a review of the project's own record ([NEW-47](new-47.md), [NEW-144](new-144.md), [format-12-review](../format-12-review.md)). It has been reproduced, as far as its test goes.

**Showed:** A gateway with a wrong clock books energy to another period, or loses it. A planned restart is booked as a fault. A site that is rebuilt from a backup has no energy records. That breaks E1, E3 and E4.

**Cause:** src/gateway/energy dates readings by the wall clock, and a backup holds only the ledgers.

**Fix:** None yet. To try: date readings by cycles, and add the energy records to backups. That needs new routes, and G8 leaves energy out of a backup.

**Test:** `tests/open_bugs/stored/a_backup_holds_no_energy.py`, for the backup.

**Cost:** none

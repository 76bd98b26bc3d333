# LISTED-14: `restore --ledgers` exits with 0 with one copy, if a gateway is down

**State:** open, not reached

**Found by:** a review of the project's own record ([NEW-284](new-284.md), [NEW-28](new-28.md)). It has been reproduced.

**Showed:** One lost disk then took the restored accounts. By the record, restoring two backups can also keep the older export limit. That breaks G9 and T4.

**Cause:** src/apps/cli/backup.cpp only warns.

**Fix:** None yet. To try: read the end state back, and exit with 0 only if each item was seen saved.

**Test:** `tests/open_bugs/cluster/restore_of_ledgers_exits_0_with_one_copy.py`.

**Cost:** none

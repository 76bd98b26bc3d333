# DURABLE-6: If rebuilt gateways' clocks were behind, a restore brings back an old password

**State:** open, not reached

**Found by:** an independent test of power cuts on ext4, failing disks and wrong clocks.

**Showed:** Both gateways lost their disks and booted a day behind. An account was saved anew. After `restore --ledgers` the old password logged in, and the new one got 401. By G9 a restore undoes nothing that the gateways know.

**Cause:** src/client/backup_history.cpp takes an entry with an earlier date for an earlier backup's.

**Fix:** None yet. To try: mark restored logs, and keep all entries of other logs.

**Test:** `tests/open_bugs/stored/restore_at_a_slow_clock_brings_back_an_old_password.py`.

**Cost:** none

# STORED-10: After the upgrade from format 10, a program's token cannot remove its own lock

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** Its unlock got 409, since the lock is held by "site token", so it needs an engineer. By L5 a holder removes its own lock. Locks from a backup of format 10 show it too.

**Cause:** Format 10 held such locks as `site token`. The caller is now `token NAME#ID` (src/gateway/accounts/credentials.cpp), and nothing joins the two.

**Fix:** None yet. To try: let such tokens remove an inherited lock of `site token`.

**Test:** `tests/open_bugs/stored/token_cannot_remove_its_lock_after_the_upgrade.py`.

**Cost:** none

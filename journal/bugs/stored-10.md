# STORED-10: After the upgrade from format 10, a program's token cannot remove its own lock

**State:** open, not reached

**Found by:** an independent test of backups, upgrades and the gateways' stored data.

**Showed:** Its unlock got 409, since the lock is held by "site token", so it needs an engineer. By L5 a holder removes its own lock. Locks from a backup of format 10 show it too.

**Cause:** Format 10 held such locks as `site token`. The caller is now `token NAME#ID` (src/gateway/accounts/credentials.cpp), and nothing joins the two.

**Fix:** None that is safe. Format 10 kept one lock for the site token and all its tokens together, and its ledger does not say which of them took it. To let a token remove it would let a program lift an engineer's lock, with a diver in the water. So the turbine stays locked until an engineer removes that lock, once.

**Second reading:** The conclusion holds, but not because nothing was stored. Format 10's audit trail does add `with token NAME` to a lock's entry. It cannot show that *only* that token locked the turbine, though: a lock does not wait for its entry, so an engineer's may be lost, the trail is cut at its size limit, and tokens' names need not differ. The lock therefore stays the site token's, which is [an assumption](../../docs/promises.md#p8-a-locked-turbine-stays-stopped) of P8.

**Test:** `tests/open_bugs/stored/token_cannot_remove_its_lock_after_the_upgrade.py`.

**Cost:** none

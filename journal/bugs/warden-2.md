# WARDEN-2: A lock that was reported as confirmed comes back after its unlock, from a proxy

**State:** fixed

**Found by:** an independent test of recent fixes to the gateways and clients.

**Showed:** Gateway 0 was reached through a proxy that answered changes with 504 and delivered them later, and one turbine's unit was away. `tidal lock --all` locked turbine 0 through gateway 1, and said "the turbine has confirmed it". The turbine was unlocked and started. Six seconds later the proxy delivered its copies, and the turbine was locked and stopped again. That breaks L2 and T4, and brings back [NEW-146](new-146.md). It showed in 3 runs of 3, and not with every unit there. The fix of [CLIENTS-8](clients-8.md) caused it: the build before leaves only the first copy at the proxy, which is dropped after its 5 s.

**Cause:** `send_lock` in src/client/lock_order.cpp repeats the lock if a unit gave no answer. The repeat has neither `unless_hung` nor `last_cycle`, as it is meant to be the last copy. But `post_lock` in src/apps/cli/locks.cpp now gives it to each gateway in turn, so it can stay at one and succeed at the next.

**Fix:** If the first copy has locked any turbine, the repeat has its conditions too. Otherwise the repeat applies however late, as before, and goes on to no other gateway once one may have it.

**Test:** `ALockOrder.LeavesNoCopyThatCouldFollowTheUnlockOfATurbineThatItHasLocked`.

**Cost:** A repeat for the other turbines of such a lock is dropped if it arrives over 5 s after the command began, and the command then fails.

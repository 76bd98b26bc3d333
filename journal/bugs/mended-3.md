# MENDED-3: One gateway's slow clock revokes a token at every gateway, for good

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** One gateway of two booted ten years behind, was stepped to two days ago, and then set right. A year's token from that day got 401 at both, against C2.

**Cause:** The fix of [DURABLE-1](durable-1.md). It counted the lifetime from the first wrong time to the second, and recorded a revocation.

**Fix:** That part is undone: only the steady clock ends a credential for good.

**Test:** `AWrongWallClock.ThatWasBehindByTwoAmountsEndsNoToken`.

**Cost:** More of DURABLE-1 is open. The gateway itself refuses the token while its clock is wrong.

# MENDED-4: One boot with a slow clock at an only gateway revokes an old token, for good

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** A year's token was 100 days old. The only gateway booted once 400 days behind. With the clock set, the token got 401, against C2.

**Cause:** The fix of [DURABLE-1](durable-1.md). It believed a sighting that every gateway had made. But dates cannot tell a clock that was behind at the sighting from one that was ahead at the issue.

**Fix:** That part is undone: a sighting counts only while the gateway's own clock finds the date ahead, and revokes nothing.

**Test:** `AWrongWallClock.ThatWasBehindEverywhereByLessThanItsLifetimeEndsNoOldToken`.

**Cost:** More of DURABLE-1 is open.

# MENDED-8: A drain that was ended during a rollback is back after the next upgrade, and bars other drains

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** A replaced host was drained, the gateways were rolled back, and the host was handed back and undrained. After the next upgrade, `drain 1` was refused, "as host 0 is drained".

**Cause:** The fix of MOVES-4. Only a gateway that knew of a note could end it.

**Fix:** The gateways' notes are gone. Units keep such a drain, so every gateway sees its end. See [one-drained-host](../one-drained-host.md).

**Test:** `ADrainOfAnUnusedHost.BarsAHandBackUntilItsOwnerEndsIt`.

**Cost:** none

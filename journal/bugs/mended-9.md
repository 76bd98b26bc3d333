# MENDED-9: A restore brings back a drain that had ended

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** A backup was taken while a replaced host was drained. After a hand-back, a total loss and a restore, `drain 1` was refused, "as host 0 is drained".

**Cause:** The fix of MOVES-4 put its notes in the accounts ledger, which a restore brings back whole.

**Fix:** No ledger has a drain any more, so no backup has one. See [one-drained-host](../one-drained-host.md).

**Test:** `ADrainOfAnUnusedHost.BarsAHandBackUntilItsOwnerEndsIt` shows that the units keep it.

**Cost:** none

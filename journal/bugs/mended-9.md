# MENDED-9: A restore brings back a drain that had ended

**State:** fixed

**Found by:** an independent test of the fixes to tools and access.

**Showed:** A backup was taken while a replaced host was drained. After a hand-back, a total loss and a restore, `drain 1` was refused, "as host 0 is drained".

**Cause:** The fix of MOVES-4 put its notes in the accounts ledger, which a restore brings back whole.

**Fix:** A restore leaves out the notes, as it does the drains that units keep.

**Test:** `AHostsDrain.IsNotRestoredFromABackup`.

**Cost:** If every gateway loses its disk during such a drain, it must be given again.

# READ-3: The OPC UA bridge's test of trusted certificates failed once

**State:** open, not reached

**Found by:** `opcua/test/bridge.test.js`, on a machine whose load was 80.

**Showed:** "admits a client only while its certificate is trusted" failed after 0.3 s, and its message is lost. The next run passed.

**Cause:** Not known.

**Fix:** None yet.

**Test:** None yet. None can exist until it fails again.

**Cost:** none

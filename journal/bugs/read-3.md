# READ-3: The OPC UA bridge's test of trusted certificates failed once

**State:** open, tried

**Found by:** `opcua/test/bridge.test.js`, on a machine whose load was 80.

**Showed:** "admits a client only while its certificate is trusted" failed after 0.3 s, and its message is lost. The next run passed.

**Cause:** Not known. At a load of over 100, all of 154 connections by strangers were refused with the status that the test demands. So were 32 more, each of which was then listed, trusted, admitted and distrusted.

**Fix:** None yet.

**Test:** None yet. None can exist until it fails again.

**Cost:** none

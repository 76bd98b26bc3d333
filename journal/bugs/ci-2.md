# CI-2: The console's test waits for the wrong replica to fall silent

**State:** fixed

**Showed:** Once, on a busy machine, "shows a lost leader, and who took over" waited in vain for replica 0 to be "Not heard".

**Cause:** By reading. The test read the leader from the page, and then asked the gateway to kill whichever replica led by then. A late leader is replaced at any moment.

**Fix:** The test takes the killed replica from the gateway's answer to the click. Its demands are the same.

**Test:** `console/test/faults.test.ts`. The race was not forced.

**Cost:** none

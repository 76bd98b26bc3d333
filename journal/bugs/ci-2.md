# CI-2: The console's test waits for the wrong replica to fall silent

**State:** fixed

**Found by:** CI on a busy machine, in the audit.

**Showed:** Once, on a busy machine, "shows a lost leader, and who took over" waited in vain for
replica 0 to be "Not heard".

**Cause:** The test read the leader from the page, and then asked the gateway to kill whichever
replica led by then. A late leader is replaced at any moment. Pausing the leader for 150 ms between
the two steps gave the very same failure.

**Fix:** The test takes the killed replica from the gateway's answer to the click, and demands that
the page showed that one leading.

**Test:** `console/test/faults.test.ts`. With the same pause put in by hand, the old test fails and
the new one passes.

**Cost:** none

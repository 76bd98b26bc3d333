# LISTED-10: A power cut loses the trail's entries of stops and locks

**State:** open, tried

**Found by:** a review of the project's own record ([durable-before-ordered](../durable-before-ordered.md), [NEW-268](new-268.md), [NOISE-5](noise-5.md)). It has been reproduced, as far as its test goes.

**Showed:** An acknowledged stop or lock, or on failed disks a lower limit, has no entry or stays `begun`. An audit saw one in 620,642. `stop.found` has no author, and waits for every gateway. That breaks C5.

**Cause:** A stop was answered before its entry was synced (src/gateway/store/audit_trail.cpp).

**Fix:** In part. The stop still leaves at once. The router holds the answer to any stop or lock, over Modbus too, until some gateway's disk has its entry and outcome.

What remains: it gives up a second after the call, or if every disk has failed, and the answer does not say so. A lower limit passes failed disks too. To try: say in the answer that the entry is on no disk.

**Test:** `AStalledTrail.DISABLED_LetsNoStopBeCalledSavedWithoutItsEntry` shows the remainder. The fixed part has `APowerCut.LosesNoEntryOfAStopThatWasAnswered`.

**Cost:** A stop's answer takes one more sync.

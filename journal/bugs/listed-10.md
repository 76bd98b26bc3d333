# LISTED-10: A power cut loses the trail's entries of stops and locks

**State:** open, tried

**Found by:** a review of the project's own record ([durable-before-ordered](../durable-before-ordered.md), [NEW-268](new-268.md), [NOISE-5](noise-5.md)). It has been reproduced, as far as its test goes.

**Showed:** An acknowledged stop or lock, or on failed disks a lower limit, has no entry or stays `begun`. An audit saw one in 620,642. `stop.found` has no author, and waits for every gateway. That breaks C5.

**Cause:** A stop was answered before its entry was synced (src/gateway/store/audit_trail.cpp).

**Fix:** In part. The stop still leaves at once. The router holds the answer to any stop or lock, over Modbus too, until some gateway's disk has its entry and outcome.

It cannot hold it for good, since a stop must work with no disk at all, and its sender must learn that it did. So after a second, or if every disk has failed, the answer leaves with the header `Unsynced: audit`. So does that to a lower limit, a login or a revocation that has passed failed disks. The command line prints a warning. Modbus has no room for that, and answers that the outcome is unknown.

What remains: over HTTP the outcome is still `saved`, and neither the console nor the OPC UA bridge shows the header. To try: answer `unknown`, as for an order that no gateway has witnessed.

**Test:** `AStalledTrail.DISABLED_LetsNoStopBeCalledSavedWithoutItsEntry` shows the remainder. The fixed part has `APowerCut.LosesNoEntryOfAStopThatWasAnswered`, `AStalledTrail.HasTheAnswerToAStopOrALockSayThatItsEntryIsOnNoDisk` and `AStalledTrail.HasTheAnswerToALowerLimitSayThatItsEntryIsOnNoDisk`.

**Cost:** A stop's answer takes one more sync. While no disk takes the trail, a stop over Modbus gets exception 11.
